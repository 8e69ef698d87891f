-- When a consumer's near reports its two ranks' cursors, and what it says. Each rank needs one
-- producer rank. credit.m checks the release, so that is one step here. Steps are numbered from 0.
-- No report is made merely because time passes.

type Flaw: enum { none, never_asks, asks_once, ask_forgotten, least_by_notes };

const
  FLAW: none; STEPS: 4; MAX_BEHIND: 2; STRIDE: 2; SLACK: 3; FAILOVERS: 1;

type
  Rank: 0..1;
  Count: 0..STEPS + MAX_BEHIND + SLACK;
  Counts: array [Rank] of Count;

var
  noted, returned: Counts;         -- each consumer rank's note and receipt
  in_mpi: array [Rank] of boolean; -- it makes no call until its producer has used all its room
  reported: Counts;  first: Count; -- at the consumer's near: its last report, and the least note then
  is_asked: boolean;
  on_its_way, ask_on_its_way: boolean;  sent: Counts;
  heard: Counts;  has_asked: boolean;   -- at the producer's near
  floor, produced: Counts;
  failovers: 0..FAILOVERS;  calm, finished: boolean;

function least(c: Counts): Count; begin return c[0] < c[1] ? c[0] : c[1]; end;
function most(c: Counts): Count; begin return c[0] > c[1] ? c[0] : c[1]; end;
function has_credit(r: Rank): boolean;
begin return produced[r] < heard[r] + MAX_BEHIND | produced[r] < floor[r] + MAX_BEHIND; end;

procedure report(unread: Counts); begin
  if unread != reported then
    reported := unread; sent := unread; on_its_way := true; is_asked := false;
  end;
  first := least(noted);
end;

startstate begin
  clear noted; clear returned; clear in_mpi; clear reported; clear sent; clear heard;
  clear floor; clear produced; first := 0;
  is_asked := false; has_asked := false; on_its_way := false; ask_on_its_way := false;
  failovers := FAILOVERS; calm := false; finished := false;
end;

------------------------------------------------------------------------------ The consumer

ruleset r: Rank do
  rule "a get notes its read" !in_mpi[r] & noted[r] = returned[r] & noted[r] < produced[r] ==>
  begin noted[r] := noted[r] + 1; end;
  ruleset then_waits: boolean do
    rule "it returns" noted[r] > returned[r] ==>
    begin returned[r] := noted[r]; in_mpi[r] := then_waits; end;
  end;
  rule "the model's own wait ends"
    in_mpi[r] & (produced[r] = STEPS | produced[r] = returned[r] + MAX_BEHIND) ==>
  begin in_mpi[r] := false; end;
end;

rule "all have made a stride, or one has used up its slack"
  least(noted) >= first + STRIDE | exists r: Rank do noted[r] >= reported[r] + SLACK end ==>
var unread: Counts; begin
  unread := returned;
  if most(noted) < least(returned) + SLACK then
    for r: Rank do unread[r] := FLAW = least_by_notes ? least(noted) : least(returned); end;
  end;
  report(unread);
end;

rule "near hears the ask" ask_on_its_way ==> begin ask_on_its_way := false; is_asked := true; end;
rule "near answers" is_asked ==> begin
  report(returned);
  if FLAW = ask_forgotten then is_asked := false; end;
end;

------------------------------------------------------------------------------ The producer

rule "near hears the cursors, and releases" on_its_way ==> begin
  heard := sent; clear sent; on_its_way := false;
  if FLAW != asks_once then has_asked := false; end;
  for r: Rank do if heard[r] > floor[r] + 1 then floor[r] := heard[r] - 1; end; end;
end;

ruleset r: Rank do
  rule "the producer puts" produced[r] < STEPS & has_credit(r) ==>
  begin produced[r] := produced[r] + 1; end;
  rule "its put is held, and near asks"
    produced[r] < STEPS & !has_credit(r) & !has_asked & FLAW != never_asks ==>
  begin has_asked := true; ask_on_its_way := true; end;
end;

------------------------------------------------------------------------------------ Faults

ruleset producer: boolean do
  rule "a shard fails over, or their connection breaks" failovers > 0 ==> begin
    failovers := failovers - 1;
    if producer then clear heard; end;
    has_asked := false; is_asked := false; ask_on_its_way := false;
    reported := returned; sent := returned; on_its_way := true; first := least(noted);
  end;
end;

invariant "what the consumer needs is kept"
  forall r: Rank do floor[r] = 0 | floor[r] < returned[r] end;
invariant "the producer stays within max_behind"
  forall r: Rank do produced[r] <= returned[r] + MAX_BEHIND end;

-- Progress, as in put.m.
rule "the faults end" !calm ==> begin calm := true; failovers := 0; end;
rule "the run is over" calm & least(returned) = STEPS ==> begin finished := !finished; end;

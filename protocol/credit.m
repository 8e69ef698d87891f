-- A consumer rank's reads, and its producer's credit and release on the producer's two holders.
-- get.m checks how the cursor is saved, so that is one step here. Steps are numbered from 0.
-- Messages of one kind on one connection are merged, and may be heard in part.

type Flaw: enum {
  none, credit_before_released, credit_by_own_floor, release_not_resent,
  credit_by_advance, seal_drops_note, cursor_rides };

const
  FLAW: none; STEPS: 6; MAX_BEHIND: 1; FAILOVERS: 2; BREAKS: 1;
  LOSES_BOTH: false;   -- one failover may lose a read's note, and its cursor on the way to far

type
  Count: 0..STEPS + MAX_BEHIND + 1;
  Cursors: record heard: boolean; unread, kept: Count; end;
  Promise: record floor, limit: Count; end;   -- a limit of 0 is none

var
  returned, saved: Count;          -- the consumer's reads, and the cursor on both of its holders
  on_its_way: boolean;             -- the last get's cursor, to far
  watched: boolean;                -- its near holder has the word in which it notes them
  in_mpi: boolean;                 -- it makes no call until the producer has put its next step
  sent, heard: Cursors;            -- on their way to the producer's near holder, and there
  near_floor, far_floor: Count;
  promised: array [0..1] of Promise;   -- at near: limits that wait for far's answer
  release, released: Count;        -- the floors in the messages between the holders, or 0
  broken: boolean;                 -- their connection
  limit: Count;                    -- at near: the first put that must wait, or 0 if none is granted
  credit, produced: Count;         -- at the producer rank
  failovers: 0..FAILOVERS;  breaks: 0..BREAKS;  calm, finished: boolean;

function most(a, b: Count): Count; begin return a > b ? a : b; end;
function before(a: Count): Count; begin return a > 0 ? a - 1 : 0; end;

procedure begin_epoch(); begin
  clear sent; clear heard; release := 0; released := 0; broken := false;
  limit := FLAW = credit_by_own_floor ? 0 : near_floor + MAX_BEHIND;
  clear promised;
end;

startstate begin
  returned := 0; saved := 0; watched := true; on_its_way := false; in_mpi := false;
  near_floor := 0; far_floor := 0;
  credit := 0; produced := 0; begin_epoch();
  failovers := FAILOVERS; breaks := BREAKS; calm := false; finished := false;
end;

------------------------------------------------------------------------------ The consumer

ruleset then_waits: boolean do
  rule "a get returns" !in_mpi & watched & saved = returned & returned < produced ==>
  begin
    returned := returned + 1; in_mpi := then_waits & returned < STEPS;
    on_its_way := FLAW != cursor_rides;
  end;
end;
rule "the model's own wait ends" in_mpi & returned < produced ==> begin in_mpi := false; end;
rule "the cursor arrives" on_its_way ==> begin saved := returned; on_its_way := false; end;
rule "the rank sends it again" !in_mpi ==> begin saved := returned; watched := true; end;

rule "the consumer's near reports" true ==> begin
  sent.heard := true; sent.kept := before(saved);
  if watched then sent.unread := returned;
  else sent.unread := FLAW = credit_by_advance ? saved + 1 : saved;
  end;
end;

------------------------------------------------------------------------------ The producer

rule "near hears the cursors" sent.heard ==> begin heard := sent; end;

rule "near releases" heard.heard & promised[1].limit = 0 ==> var next: Promise; begin
  next.floor := most(near_floor, heard.kept);
  next.limit := most(heard.unread, near_floor) + MAX_BEHIND;
  if next.floor > near_floor & !broken then release := next.floor; end;
  if FLAW = credit_before_released | (next.floor = near_floor & promised[0].limit = 0) then
    limit := next.limit;
  elsif next != promised[0] then promised[promised[0].limit = 0 ? 0 : 1] := next;
  end;
  near_floor := next.floor;
end;

rule "far releases" release > 0 ==>
begin far_floor := most(far_floor, release); released := release; release := 0; end;

rule "near hears that far has released" released > 0 ==> begin
  while promised[0].limit > 0 & promised[0].floor <= released do
    limit := promised[0].limit; promised[0] := promised[1]; clear promised[1];
  end;
  released := 0;
end;

rule "near dials again" broken ==> begin
  broken := false;
  if FLAW != release_not_resent then release := near_floor; end;
end;

rule "the producer takes credit" true ==>
begin credit := most(credit, limit > 0 ? limit : near_floor + MAX_BEHIND); end;
rule "the producer puts" produced < STEPS & produced < credit ==> begin produced := produced + 1; end;

------------------------------------------------------------------------------------ Faults

rule "the holders' connection breaks" breaks > 0 ==>
begin breaks := breaks - 1; broken := true; release := 0; released := 0; end;

ruleset from_near: boolean do
  rule "the consumer's shard fails over" failovers > 0 & (from_near | !on_its_way | LOSES_BOTH) ==>
  begin
    if from_near & watched & FLAW != seal_drops_note then saved := returned; end;
    failovers := failovers - 1; watched := false; on_its_way := false;
  end;
end;

ruleset from_near: boolean do
  rule "the producer's shard fails over" failovers > 0 ==> begin
    failovers := failovers - 1;
    if from_near then far_floor := near_floor; else near_floor := far_floor; end;
    begin_epoch();
  end;
end;

invariant "what the consumer needs is kept" most(near_floor, far_floor) <= before(returned);
invariant "the producer stays within max_behind" produced <= returned + MAX_BEHIND;
invariant "storage is bounded on both holders"
  produced <= near_floor + MAX_BEHIND + 2 & produced <= far_floor + MAX_BEHIND + 2;

-- Progress, as in put.m.
rule "the faults end" !calm ==> begin calm := true; failovers := 0; breaks := 0; end;
rule "the run is over" calm & returned = STEPS ==> begin finished := !finished; end;

-- Both holders of a producer's shard fall silent. Each may be dead, or only cut off, and a free lock
-- does not tell which. Two that are cut off together may go on acknowledging puts and serving reads,
-- even after spares have taken their disks. No life restarts to the same bits.

type Flaw: enum {
  none, replace_the_silent, roll_back_early, no_fence, uncompared_replay, no_rewind, shared_folder
};

const
  FLAW: none; STEPS: 4; PERIOD: 2; FAULTS: 4;
  SYNCED: false;                   -- every put is on the disks before it returns
  REWINDS: false;                  -- the run rewinds by itself

type
  Step: 0..STEPS - 1;
  Time: 0..STEPS;
  Holder: 0..1;
  Bytes: 0..FAULTS + 2;            -- 0 is none. Each life of the producer puts its own number
  Pieces: array [Step] of Bytes;

var
  fate: array [Holder] of enum { up, cut_off, dead };
  whole: array [Holder] of boolean;  -- this life has the shard in memory
  stale: array [Holder] of boolean;  -- a replaced life still runs, in the epoch that it knew
  ousted: boolean;                   -- some replaced life still runs, and can write
  rewind_due: boolean;
  memory, disk, digests, seen: Pieces;
  checkpoint, clock: Time;
  life: Bytes;
  refused: boolean;                  -- the producer has had ReplayMismatch
  faults: 0..FAULTS;
  done: boolean;

function serves(): boolean; begin return forall h: Holder do fate[h] = up & whole[h] end; end;
function has_copy(h: Holder): boolean; begin return whole[h] & fate[h] != dead; end;
function goes_on_unseen(h: Holder): boolean;
begin return stale[h] | (whole[h] & fate[h] = cut_off); end;

procedure store(); begin
  assert clock = 0 | memory[clock - 1] != 0 "a step that is needed is lost";
  refused := digests[clock] != 0 & digests[clock] != life;
  if !refused then memory[clock] := life; digests[clock] := life; clock := clock + 1; end;
  if SYNCED then disk := memory; end;
end;

procedure read(s: Step; bytes: Bytes); begin
  assert seen[s] = 0 | seen[s] = bytes "no step has two versions";
  seen[s] := bytes;
end;

startstate begin
  for h: Holder do fate[h] := up; whole[h] := true; stale[h] := false; end;
  clear memory; clear disk; clear digests; clear seen;
  checkpoint := 0; clock := 0; life := 1; refused := false; faults := 0; done := false;
  ousted := false; rewind_due := false;
end;

rule "the producer puts" serves() & !refused & clock < STEPS ==> begin store(); end;

rule "the silent holders acknowledge a put"
  goes_on_unseen(0) & goes_on_unseen(1) & !refused & clock < STEPS ==>
begin
  if !stale[0] & !stale[1] then store();
  elsif digests[clock] = 0 then read(clock, life); clock := clock + 1;  -- No heir has this piece.
  end;
end;

rule "a replaced broker writes its older state" ousted & FLAW = shared_folder ==>
begin clear disk; end;

rule "it takes a checkpoint" serves() & clock % PERIOD = 0 & checkpoint < clock ==>
begin disk := memory; checkpoint := clock; end;

ruleset s: Step do
  rule "a consumer reads" serves() & memory[s] != 0 ==> begin read(s, memory[s]); end;
end;

ruleset h: Holder do
  rule "a holder dies" fate[h] != dead & faults < FAULTS ==>
  begin fate[h] := dead; faults := faults + 1; end;

  rule "a holder is cut off" fate[h] = up ==> begin fate[h] := cut_off; end;
  rule "it is reached again" fate[h] = cut_off ==> begin fate[h] := up; end;

  rule "a spare takes the name and the disk of a dead holder" fate[h] = dead ==>
  begin fate[h] := up; whole[h] := false; end;

  rule "a spare takes those of a silent holder" fate[h] = cut_off & faults < FAULTS ==>
  var harmless: boolean;
  begin
    harmless := SYNCED & !has_copy(1 - h);
    if harmless | REWINDS | FLAW = replace_the_silent then
      rewind_due := rewind_due | (REWINDS & !harmless & FLAW != no_rewind);
      assert SYNCED | rewind_due | !has_copy(h) | has_copy(1 - h) "a living copy is lost";
      stale[h] := stale[h] | whole[h]; ousted := true;
      fate[h] := up; whole[h] := false; faults := faults + 1;
    end;
  end;

  rule "the newcomer copies the other, which seals its epoch"
    fate[h] = up & !whole[h] & fate[1 - h] = up & whole[1 - h] & !rewind_due ==>
  begin whole[h] := true; clear stale; end;
end;

rule "a supervisor begins the job again"
  !rewind_due &
  forall h: Holder do (fate[h] = up & !whole[h]) | (fate[h] != up & FLAW = roll_back_early) end ==>
begin
  assert !has_copy(0) & !has_copy(1) "a living copy is lost";
  memory := disk;
  for h: Holder do fate[h] := up; whole[h] := true; stale[h] := false; end;
  if FLAW = uncompared_replay then clear digests; end;
  if FLAW != no_fence then clock := checkpoint; life := life + 1; refused := false; end;
end;

-- What the silent holders do from now on belongs to the abandoned history.
rule "a supervisor rewinds the run" rewind_due & fate[0] = up & fate[1] = up ==> begin
  for s: Step do
    if s >= checkpoint then disk[s] := 0; digests[s] := 0; seen[s] := 0; end;
  end;
  memory := disk;
  for h: Holder do whole[h] := true; stale[h] := false; end;
  clock := checkpoint; life := life + 1; refused := false; rewind_due := false;
end;

rule "the story is over" clock = STEPS | refused ==> begin done := !done; end;

-- Both holders of a producer's shard fall silent. Each may be dead, or only cut off.
-- The coordinator cannot tell which, so a spare may be offered at any moment. A broker holds the
-- lock of its disk for as long as it can use that disk. No life restarts to the same bits.

type Flaw: enum { none, replace_the_silent, roll_back_early, no_fence, uncompared_replay };

const FLAW: none; STEPS: 4; PERIOD: 2; FAULTS: 4;

type
  Step: 0..STEPS - 1;
  Time: 0..STEPS;
  Holder: 0..1;
  Bytes: 0..FAULTS + 2;            -- 0 is none. Each life of the producer puts its own number
  Pieces: array [Step] of Bytes;

var
  fate: array [Holder] of enum { up, cut_off, dead };
  whole: array [Holder] of boolean;  -- this life has the shard in memory
  memory, disk, digests, seen: Pieces;
  checkpoint, clock: Time;
  life: Bytes;
  refused: boolean;                  -- the producer has had ReplayMismatch
  faults: 0..FAULTS;
  done: boolean;

function serves(): boolean; begin return forall h: Holder do fate[h] = up & whole[h] end; end;
function has_copy(h: Holder): boolean; begin return whole[h] & fate[h] != dead; end;

startstate begin
  for h: Holder do fate[h] := up; whole[h] := true; end;
  clear memory; clear disk; clear digests; clear seen;
  checkpoint := 0; clock := 0; life := 1; refused := false; faults := 0; done := false;
end;

rule "the producer puts" serves() & !refused & clock < STEPS ==> begin
  assert clock = 0 | memory[clock - 1] != 0 "a step that is needed is lost";
  refused := digests[clock] != 0 & digests[clock] != life;
  if !refused then memory[clock] := life; digests[clock] := life; clock := clock + 1; end;
end;

rule "it takes a checkpoint" serves() & clock % PERIOD = 0 & checkpoint < clock ==>
begin disk := memory; checkpoint := clock; end;

ruleset s: Step do
  rule "a consumer reads" serves() & memory[s] != 0 ==> begin
    assert seen[s] = 0 | seen[s] = memory[s] "no step has two versions";
    seen[s] := memory[s];
  end;
end;

ruleset h: Holder do
  rule "a holder dies" fate[h] != dead & faults < FAULTS ==>
  begin fate[h] := dead; faults := faults + 1; end;

  rule "a holder is cut off" fate[h] = up ==> begin fate[h] := cut_off; end;
  rule "it is reached again" fate[h] = cut_off ==> begin fate[h] := up; end;

  rule "a spare takes its name and its disk"
    fate[h] = dead | (fate[h] = cut_off & FLAW = replace_the_silent) ==>
  begin
    assert !has_copy(h) | has_copy(1 - h) "a living copy is lost";
    fate[h] := up; whole[h] := false;
  end;

  rule "the newcomer copies the other" fate[h] = up & !whole[h] & fate[1 - h] = up & whole[1 - h] ==>
  begin whole[h] := true; end;
end;

rule "a supervisor begins the job again"
  forall h: Holder do (fate[h] = up & !whole[h]) | (fate[h] != up & FLAW = roll_back_early) end ==>
begin
  assert !has_copy(0) & !has_copy(1) "a living copy is lost";
  memory := disk;
  for h: Holder do fate[h] := up; whole[h] := true; end;
  if FLAW = uncompared_replay then clear digests; end;
  if FLAW != no_fence then clock := checkpoint; life := life + 1; refused := false; end;
end;

rule "the story is over" clock = STEPS | refused ==> begin done := !done; end;

-- `recover = "together"`: a producer, a model that reads it with a lag, and an archiver.
-- Neither model restarts to the same bits. The two holders are one memory and one disk, by put.m.
-- The reader's read at t holds the put at t - LAG. The archiver reads each put, and keeps its files.

type Flaw: enum { none, no_copy, release_before_copy, checkpoint_in_memory, sync_only_the_cut,
                  join_past_the_cut, join_after_rollback, own_checkpoint, stale_cut,
                  detach_outlasts_rewind, detached_before_the_cut };

const
  FLAW: none; STEPS: 7; PERIOD: 3; LAG: 3; DETACH: false;
  FAULTS: 2;   -- crashes of a model, and power cuts

type
  Step: 0..STEPS - 1;
  Time: 0..STEPS;
  Model: 0..1;                     -- the producer, and the reader
  Bytes: 0..FAULTS + 2;            -- 0 is none. A life puts 1 more than the faults before it
  Pieces: array [Step] of Bytes;
  Shard: record
    next: array [Model] of Time;   -- the next put, and the next read
    taken: array [Model] of Time;  -- the last checkpoint
    lagged, unarchived: Pieces;    -- what is kept for the reader, and for the archiver
    copy: array [0..STEPS / PERIOD] of Pieces;
  end;

var
  memory, disk: Shard;
  rolled_back: boolean;
  complete: array [Model] of Time; -- at the coordinator
  alive: array [Model] of boolean;
  clock: array [Model] of Time;
  told: array [Model] of Time;     -- its restart_time. It has removed its earlier restart files
  life: Bytes;
  seen: Pieces;                    -- by anybody, in this history
  archived: Time;
  chosen: -1..STEPS;               -- the cut of a rewind that is on its way
  faults: 0..FAULTS;
  detaching: Time;                 -- the time at which the reader has asked to detach, or 0
  detached, reading: boolean;
  done: boolean;

function least(a, b: -STEPS..2 * STEPS): -STEPS..2 * STEPS; begin return a < b ? a : b; end;
function cut(): Time; begin return least(complete[0], complete[1]); end;
function restart_time(m: Model): Time; begin return FLAW = own_checkpoint ? complete[m] : cut(); end;
function is_past(m: Model): boolean;
begin return memory.next[m] > restart_time(m) | memory.taken[m] > restart_time(m); end;
function is_refused(m: Model): boolean; begin
  return (is_past(m) & FLAW != join_past_the_cut) | (rolled_back & FLAW != join_after_rollback);
end;
function owes_checkpoint(m: Model): boolean;
begin return clock[m] % PERIOD = 0 & complete[m] < clock[m]; end;

procedure see(s: Step; piece: Bytes); begin
  assert piece != 0 "a step that is needed is lost";
  assert seen[s] = 0 | seen[s] = piece "no step has two versions";
  seen[s] := piece;
end;

startstate begin
  clear memory; clear disk; clear complete; clear clock; clear told; clear seen;
  rolled_back := false; alive[0] := true; alive[1] := true; life := 1; archived := 0;
  chosen := -1; faults := 0; detaching := 0; detached := false; reading := true; done := false;
end;

---------------------------------------------------------------------------------- A step

rule "the producer puts" alive[0] & clock[0] < STEPS & !owes_checkpoint(0) ==> begin
  assert clock[0] = memory.next[0] "no step has two versions";
  memory.lagged[clock[0]] := life; memory.unarchived[clock[0]] := life;
  assert seen[clock[0]] = 0 "no step has two versions";
  clock[0] := clock[0] + 1; memory.next[0] := clock[0];
  if clock[0] % PERIOD = 0 & FLAW != no_copy then
    for s: Step do memory.copy[clock[0] / PERIOD][s] := s + LAG >= clock[0] ? memory.lagged[s] : 0; end;
  end;
end;

rule "the reader gets"
  alive[1] & clock[1] < STEPS & !owes_checkpoint(1) & clock[1] < memory.next[0] + LAG ==>
begin
  if reading & clock[1] >= LAG then see(clock[1] - LAG, memory.lagged[clock[1] - LAG]); end;
  clock[1] := clock[1] + 1;
  if reading then memory.next[1] := clock[1]; end;
end;

rule "it detaches" DETACH & alive[1] & reading & clock[1] > cut() ==>
begin reading := false; detaching := clock[1]; detached := FLAW = detached_before_the_cut; end;

rule "the archiver writes a step" archived < memory.next[0] ==> begin
  see(archived, memory.unarchived[archived]);
  archived := archived + 1;
end;

rule "the holders release what has been read" begin
  for s: Step do
    if s < archived then memory.unarchived[s] := 0; end;
    if (s + LAG < memory.next[1] | detaching > 0)
      & (s + LAG < memory.next[0] - memory.next[0] % PERIOD + PERIOD | FLAW = release_before_copy)
    then memory.lagged[s] := 0; end;
  end;
end;

ruleset m: Model do
  rule "the holders store a checkpoint" alive[m] & owes_checkpoint(m) & memory.taken[m] < clock[m] ==>
  begin
    memory.taken[m] := clock[m];
    if m = 1 then  -- It has a shard of its own.
      disk.next[1] := memory.next[1]; disk.taken[1] := clock[1];
    elsif FLAW != checkpoint_in_memory then
      disk.next[0] := memory.next[0]; disk.taken[0] := clock[0];
      disk.lagged := memory.lagged; disk.copy := memory.copy;
      if FLAW != sync_only_the_cut then disk.unarchived := memory.unarchived; end;
    else
      disk.next[0] := memory.next[0];
    end;
  end;

  rule "the coordinator records it" alive[m] & owes_checkpoint(m) & memory.taken[m] = clock[m] ==>
  begin
    complete[m] := clock[m]; told[m] := restart_time(m);
    if detaching > 0 & detaching <= cut() then detached := true; end;
  end;

------------------------------------------------------------------------------- Recovery

  rule "a model crashes" alive[m] & faults < FAULTS ==> begin alive[m] := false; faults := faults + 1; end;

  rule "a model joins" !alive[m] & !is_refused(m) ==> begin
    assert restart_time(m) >= told[m] "no model goes back to a restart file that it has removed";
    alive[m] := true; clock[m] := restart_time(m); told[m] := clock[m];
    if m = 0 then life := faults + 1; else reading := !detached | clock[1] < detaching; end;
  end;
end;

rule "the power fails" faults < FAULTS ==> begin
  faults := faults + 1; memory := disk; rolled_back := true; alive[0] := false; alive[1] := false;
end;

rule "a supervisor chooses the cut" chosen = -1 & !(alive[0] & alive[1]) ==> begin chosen := cut(); end;

rule "the coordinator rewinds" chosen >= 0 ==> begin
  if chosen = cut() | FLAW = stale_cut then
    memory.lagged := memory.copy[chosen / PERIOD];
    for c: 0..STEPS / PERIOD do if c * PERIOD > chosen then clear memory.copy[c]; end; end;
    for s: Step do if s >= chosen then memory.unarchived[s] := 0; seen[s] := 0; end; end;
    for m: Model do
      memory.next[m] := least(memory.next[m], chosen); memory.taken[m] := least(memory.taken[m], chosen);
      complete[m] := chosen; alive[m] := false; clock[m] := 0;
    end;
    archived := least(archived, chosen); rolled_back := false; disk := memory;
    if !detached & FLAW != detach_outlasts_rewind then detaching := 0; end;
  end;
  chosen := -1;
end;

rule "the story is over" clock[0] = STEPS & clock[1] = STEPS & archived = STEPS ==>
begin done := !done; end;

-- Rules 34 and 35: puts that are written and not synced, the end of both holders, and what the next ones make of them.
-- One producer rank, and its two holders with their kernels. final.m and horizon.m have the readers' part.
-- The producer never restarts exactly: each epoch's new puts have other bytes.

type
  Flaw: enum {
    none, near_spared, far_answers_first, freed_when_asked, freed_by_own_sync, failure_ignored,
    failure_off_the_log, one_log, start_without_a_holder, logs_dropped, old_logs,
    any_kernel, kernel_unheard };

const FLAW: none; STEPS: 2; LOSSES: 2; ENTRIES: 2;

type
  Step: 1..STEPS;  Time: 1..STEPS + 1;  Bits: 0..LOSSES + 1;
  Holder: 0..1;                              -- near, and far
  State: record digest: array [Step] of Bits; next: Time; index: 0..ENTRIES + 1; end;
  Log: array [Step] of Bits;

var
  memory, synced: array [Holder] of State;
  cached, on_disk: array [Holder] of Log;
  way: enum { NO_PUT, DIRECT, LOGGED };      -- the one under way, once far has it
  written, failed: array [Holder] of boolean;
  request: record covers: 0..STEPS + 1; index: 0..ENTRIES; end;   -- a background sync
  saved: Time;                               -- what near has told of the last one
  phase: enum { RUNNING, MOVING, DEAD };
  crashed: Holder; rebooted: array [Holder] of boolean; losses: 0..LOSSES;
  seen: array [Step] of Bits; owed: Time; is_single, done: boolean;   -- the referee

function step(): Step; begin return memory[1].next - 1; end;

procedure forget_epoch(); begin way := NO_PUT; clear written; clear failed; clear request; saved := 1; end;

-- Both disks have the state, and only the new epoch's files count.
procedure begin_epoch(var s: State); begin
  s.index := 0;
  for h: Holder do memory[h] := s; synced[h] := s; end;
  if FLAW = old_logs then cached := on_disk; else clear cached; clear on_disk; end;
  owed := s.next; is_single := true; phase := RUNNING; clear crashed; clear rebooted;
end;

startstate begin
  clear memory; clear synced; clear cached; clear on_disk; clear seen; clear crashed; clear rebooted; forget_epoch();
  phase := RUNNING; losses := 0; owed := 1; is_single := true; done := false;
end;

------------------------------------------------------------------------------------------- A put

rule "far stores a put" phase = RUNNING & way = NO_PUT & memory[1].next <= STEPS ==> begin
  memory[1].digest[memory[1].next] := losses + 1; memory[1].next := memory[1].next + 1; way := DIRECT;
end;

-- As after the rank has attached anew, or for want of a slot.
rule "it goes by the log" phase = RUNNING & way = DIRECT & memory[1].index < ENTRIES ==> begin
  memory[1].index := memory[1].index + 1; way := LOGGED;
end;

rule "near follows the log" phase = RUNNING & memory[0].index < memory[1].index ==> begin
  if way = LOGGED then memory[0] := memory[1]; else memory[0].index := memory[1].index; end;
end;

ruleset h: Holder do
  rule "a holder writes it" phase = RUNNING & way != NO_PUT & !written[h] & !failed[h]
    & (h = 1 | written[1] | way = LOGGED | FLAW = far_answers_first)
  ==> begin
    if h = 1 | FLAW != near_spared then cached[h][step()] := memory[1].digest[step()]; end;
    written[h] := true;
  end;

  rule "a holder's writes begin to fail" phase = RUNNING ==> begin failed[h] := true; end;

  rule "it has synced the put instead" phase = RUNNING & way != NO_PUT & failed[h] & !written[h]
    & (FLAW = failure_ignored | (synced[h].next > step()
      & ((way = LOGGED & synced[h].index = memory[1].index) | FLAW = failure_off_the_log)))
  ==> begin written[h] := true; end;
end;

rule "the put returns" phase = RUNNING & written[0] & (written[1] | FLAW = far_answers_first)
  & (way = DIRECT | memory[0].next > step())
==> begin
  memory[0].digest[step()] := memory[1].digest[step()]; memory[0].next := memory[1].next;
  seen[step()] := memory[1].digest[step()]; owed := memory[1].next; way := NO_PUT; clear written;
end;

---------------------------------------------------------------------------------- In the background

rule "near asks for a sync" phase = RUNNING & request.covers = 0 & memory[1].index < ENTRIES ==> begin
  memory[1].index := memory[1].index + 1; request.covers := memory[0].next; request.index := memory[1].index;
  if FLAW = freed_when_asked then saved := request.covers; end;
end;

rule "both disks have it" phase = RUNNING & request.covers > 0
  & forall h: Holder do synced[h].index >= request.index end
==> begin saved := request.covers; clear request; end;

ruleset h: Holder do
  rule "a holder syncs its state" phase = RUNNING ==> begin synced[h] := memory[h]; end;
  ruleset t: Step do
    rule "a kernel writes a record back" phase = RUNNING ==> begin on_disk[h][t] := cached[h][t]; end;
    rule "a spent record is written over" phase = RUNNING
      & (t < saved | (FLAW = freed_by_own_sync & t < synced[h].next))
    ==> begin cached[h][t] := 0; end;
  end;

------------------------------------------------------------------------------------------ The end

  rule "one machine crashes" phase = RUNNING & losses < LOSSES ==> begin
    forget_epoch(); losses := losses + 1; crashed := h; rebooted[h] := true; phase := MOVING;
    cached[h] := on_disk[h]; clear memory[h];
    if FLAW = logs_dropped then clear cached; clear on_disk; end;
  end;
end;

rule "the other holder writes the next epoch's snapshot" phase = MOVING ==> begin
  synced[1 - crashed] := memory[1 - crashed]; synced[1 - crashed].index := ENTRIES + 1;
end;

rule "the shard has moved" phase = MOVING ==> var s: State; begin s := memory[1 - crashed]; begin_epoch(s); end;

rule "every process is killed" phase = MOVING ==> begin on_disk := cached; clear memory; phase := DEAD; end;

rule "the other machine crashes too" phase = MOVING ==> begin
  cached := on_disk; clear memory; is_single := false; phase := DEAD;
  for h: Holder do rebooted[h] := true; end;
end;

rule "both brokers die" phase = RUNNING & losses < LOSSES ==> begin
  forget_epoch(); losses := losses + 1; on_disk := cached; clear memory; phase := DEAD;
end;

procedure start_from(source: Holder; hears_both: boolean; must_be_whole: boolean); var s: State; log: Log; begin
  s := synced[source]; log := on_disk[source];
  for t: Step do
    if log[t] = 0 & hears_both then log[t] := on_disk[1 - source][t]; end;
  end;
  while s.next <= STEPS & log[s.next] > 0 do s.digest[s.next] := log[s.next]; s.next := s.next + 1; end;
  assert !must_be_whole | s.next >= owed "an acknowledged put is lost";
  for t: Step do
    assert t >= s.next | seen[t] = 0 | seen[t] = s.digest[t] "a step has two versions";
    seen[t] := s.digest[t];
  end;
  begin_epoch(s);
end;

-- Of two disks with one index, either may lack puts that the other has.
ruleset source: Holder do
  rule "the next job applies both logs to the newest state" phase = DEAD
    & (synced[source].index >= synced[1 - source].index | FLAW = start_without_a_holder)
  ==> begin start_from(source, FLAW != one_log & FLAW != start_without_a_holder, is_single); end;

  -- No rank is fenced, and no loss is recorded. So this must lack nothing, however many machines have crashed.
  ruleset hears_both: boolean do
    rule "the same job goes on from the logs" phase = DEAD & (!rebooted[source]
      | (synced[source].index >= synced[1 - source].index
        & (!rebooted[1 - source] | FLAW = any_kernel) & (hears_both | FLAW = kernel_unheard)))
    ==> begin start_from(source, hears_both, true); end;
  end;
end;

rule "the run is over" phase = RUNNING & losses = LOSSES ==> begin done := !done; end;

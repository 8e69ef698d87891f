-- One reader's horizon, power cuts that take puts and cursors, and what its next life may read.
-- Two sources never restart to the same bits. Reads and puts are numbered from 1.
-- Read r has the WIDTH puts that end at r * WIDTH. Its time is LAG later.

type
  Flaw: enum {
    none, no_horizon, one_disk, keep_failed_log, new_file_lacks_horizon, no_log_no_loss,
    start_by_marks, one_more, marks_never_made, early_horizon, no_refusal, one_source,
    by_first_put, lag_ignored, by_present_puts, refusal_forgotten, old_losses_count,
    published_at_once, horizon_before_sync, rewind_forgives, earlier_losses_judged,
    lag_unrecorded, lag_unheeded, lag_ended_early };
  -- A reader with checkpoints has the horizon of one that ACCEPTS. unsynced.m has its checkpoints.
  Reader: enum { FAILS, PREVENTS, ACCEPTS };

const
  FLAW: none; READER: FAILS; READS: 2; WIDTH: 1; LAG: 0; CUTS: 2;
  BAD_DISKS: 1;     -- Each is lost in a power cut, or cannot write its horizons.
  REWINDS: false;
  STUCK_DISKS: false;   -- A disk may be done without, while the coordinator records that it lags.
  AHEAD: 2; PUTS: READS * WIDTH;

type
  Read: 1..READS;  Count: 0..READS + 1;  Step: 1..PUTS;  Time: 1..PUTS + 1;
  Generation: 0..CUTS + 2;  Source: 0..1;  Holder: 0..1;
  Horizon: record read: Count; generation, unknown_in: Generation; unknown_before: 0..PUTS + 1; end;

var
  generation: Generation;
  next, synced: array [Source] of Time;
  bits: array [Source] of array [Step] of Generation;
  lost_from: array [Source] of array [Generation] of 0..PUTS + 1;   -- 0 if that start lost nothing
  cursor, cursor_on_disk, marked: Count;
  horizon: Horizon;
  log: array [Holder] of record horizon: Horizon; present: boolean; end;
  lags, skipped: array [Holder] of boolean;   -- the coordinator's record, and the holder's wish
  phase: enum { DEAD, REFUSED, READING };
  has: array [Source] of array [Step] of Generation;  returned: Count;   -- the referee
  cuts: 0..CUTS;  bad: 0..BAD_DISKS;  rewound, done: boolean;

function last(r: Count): 0..PUTS + WIDTH; begin return r * WIDTH; end;

function has_rows(r: Read): boolean; begin return forall s: Source do last(r) < next[s] end; end;

function on_disk(h: Holder): boolean; begin
  if skipped[h] & (lags[h] | FLAW = lag_unrecorded) then return true; end;
  return !log[h].present | (log[h].horizon.read >= cursor & log[h].horizon.generation = generation);
end;

function last_judged(): 0..PUTS + WIDTH + LAG; begin
  if horizon.read = 0 then return 0; end;
  switch FLAW
    case by_first_put: return last(horizon.read) - WIDTH + 1;
    case lag_ignored: return last(horizon.read) + LAG;
    else return last(horizon.read);
  end;
end;

function lacks(s: Source): boolean; begin
  if FLAW = by_present_puts then return last_judged() >= next[s]; end;
  return exists g: Generation do
    lost_from[s][g] > 0 & (FLAW != refusal_forgotten | g = generation)
    & (((g > horizon.generation | FLAW = old_losses_count) & lost_from[s][g] <= last_judged())
       | (horizon.generation < horizon.unknown_in
          & g > (FLAW = earlier_losses_judged ? horizon.unknown_in - 1 : horizon.generation)
          & lost_from[s][g] < horizon.unknown_before))
  end;
end;

function differs(): boolean; begin
  return exists s: Source do exists t: Step do has[s][t] > 0 & has[s][t] != bits[s][t] end end;
end;

procedure merge(other: Horizon); begin
  if other.generation > horizon.generation
     | (other.generation = horizon.generation & other.read > horizon.read) then
    horizon.generation := other.generation; horizon.read := other.read;
  end;
  if other.unknown_in > horizon.unknown_in then
    horizon.unknown_in := other.unknown_in; horizon.unknown_before := other.unknown_before;
  end;
end;

procedure begin_epoch(); begin
  phase := DEAD; cursor_on_disk := cursor; clear lags; clear skipped;
  for h: Holder do log[h].present := true; log[h].horizon := horizon; end;
end;

startstate begin
  generation := 1; clear next; clear synced; clear bits; clear lost_from; clear has; clear horizon;
  cursor := 1; marked := 0; returned := 0; cuts := 0; bad := 0; rewound := false; done := false;
  begin_epoch();
end;

ruleset s: Source do
  rule "a source puts" next[s] <= PUTS ==> begin bits[s][next[s]] := generation; next[s] := next[s] + 1; end;
  rule "a source's disks are synced" true ==> begin synced[s] := next[s]; end;
end;

rule "the horizon is renewed ahead"
  phase = READING & (READER = ACCEPTS | FLAW = marks_never_made)
==> begin
  horizon.generation := generation;
  horizon.read := cursor + AHEAD - 1 > READS ? READS : cursor + AHEAD - 1;
end;

rule "a get has its rows, and its horizon names this read"
  phase = READING & READER != ACCEPTS & cursor <= READS & (has_rows(cursor) | FLAW = early_horizon)
  & (READER = FAILS | FLAW = published_at_once | FLAW = horizon_before_sync
     | forall s: Source do last(cursor) < synced[s] end)
==> begin
  horizon.generation := generation;
  if cursor > horizon.read then horizon.read := cursor; end;
end;

ruleset h: Holder do
  rule "a holder writes the horizon" true ==> begin log[h].horizon := horizon; log[h].present := true; end;
  rule "a disk is late, and the other is not skipped" STUCK_DISKS & !skipped[1 - h] ==> begin skipped[h] := true; end;
  rule "it has caught up" skipped[h]
    & (FLAW = lag_ended_early | (log[h].horizon.read = horizon.read & log[h].horizon.generation = horizon.generation))
  ==> begin skipped[h] := false; end;
  rule "the coordinator hears of either" lags[h] != skipped[h] ==> begin lags[h] := skipped[h]; end;
  rule "a holder begins an empty file" FLAW = new_file_lacks_horizon ==> begin clear log[h].horizon; end;
  rule "a holder cannot write, and removes its file" log[h].present & bad < BAD_DISKS
  ==> begin bad := bad + 1; log[h].present := false; if FLAW != keep_failed_log then clear log[h].horizon; end; end;
end;

rule "a get returns"
  phase = READING & cursor <= READS & has_rows(cursor)
  & (FLAW = no_horizon
     | (horizon.read >= cursor & horizon.generation = generation & on_disk(0) & (on_disk(1) | FLAW = one_disk)))
  & (FLAW != horizon_before_sync | forall s: Source do last(cursor) < synced[s] end)
==> begin
  assert cursor > returned | cursor <= marked "a read is repeated without its mark";
  for s: Source do for t: Step do
    if last(cursor) - WIDTH < t & t <= last(cursor) & has[s][t] = 0 then has[s][t] := bits[s][t]; end;
  end; end;
  if cursor > returned then returned := cursor; end;
  cursor := cursor + 1;
end;

rule "the cursor reaches the disks" true ==> begin cursor_on_disk := cursor; end;

ruleset loses: boolean; lost: Holder do
  rule "the power fails, and the run starts again" cuts < CUTS & (loses -> bad < BAD_DISKS)
  ==> var whole: boolean; begin
    cuts := cuts + 1; generation := generation + 1; cursor := cursor_on_disk;
    for s: Source do
      next[s] := synced[s]; lost_from[s][generation] := next[s];
      for t: Step do if t >= next[s] then bits[s][t] := 0; end; end;
    end;
    whole := FLAW = no_log_no_loss; clear horizon;
    for h: Holder do
      if !(loses & h = lost) & (log[h].present | FLAW = keep_failed_log) then
        whole := whole | !lags[h] | FLAW = lag_unheeded; merge(log[h].horizon);
      end;
    end;
    if loses then bad := bad + 1; end;
    if !whole then horizon.unknown_in := generation; horizon.unknown_before := PUTS + 1; marked := READS; end;
    if horizon.read > marked then marked := horizon.read; end;
    assert READER = ACCEPTS | horizon.unknown_in > 0 | marked <= returned + 1 "more than one marked read was never got";
    begin_epoch();
  end;
end;

ruleset first: Count do
  rule "a new life begins, and its first get is judged"
    phase = DEAD & cursor <= first
    & first <= (FLAW = start_by_marks & marked > cursor ? marked : (FLAW = one_more ? cursor + 1 : cursor))
  ==> begin
    assert first <= returned + 1 "a first get skips a read that never returned";
    cursor := first; phase := READING;
    if READER != ACCEPTS & FLAW != no_refusal & (lacks(0) | (lacks(1) & FLAW != one_source)) then
      phase := REFUSED;
      if horizon.unknown_in = 0 then
        assert READER = FAILS "a reader that prevents is refused";
        -- Only the get that was under way may have had rows and not returned.
        assert differs() | horizon.read > returned "a reader that has lost nothing is refused";
      end;
    end;
  end;
end;

invariant "a horizon names a read that had no rows"
  READER = FAILS & horizon.generation = generation & horizon.read > 0 -> has_rows(horizon.read);

ruleset cut: Time do
  rule "the run is rewound to a cut" REWINDS & !rewound & forall s: Source do cut <= synced[s] end
  ==> var kept: Count; begin
    rewound := true; generation := generation + 1; kept := (cut - 1) / WIDTH;
    for s: Source do
      next[s] := cut; synced[s] := cut;
      for t: Step do
        if t >= cut then bits[s][t] := 0; end;
        if t > last(kept) then has[s][t] := 0; end;
      end;
    end;
    if FLAW = rewind_forgives then clear lost_from; end;
    if cursor > kept + 1 then cursor := kept + 1; end;
    if returned > kept then returned := kept; end;
    if marked > kept then marked := kept; end;
    if horizon.read > kept then horizon.read := kept; end;
    if horizon.unknown_before > cut then horizon.unknown_before := cut; end;
    begin_epoch();
  end;
end;

invariant "a step has two versions" phase = READING & READER != ACCEPTS -> !differs();

rule "the run is over" cursor > READS | phase = REFUSED ==> begin done := !done; end;

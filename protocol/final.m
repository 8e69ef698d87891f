-- Nothing final rests on puts that are only in memory.
-- Two models of one rank, each with a shard of its own. Model 1 reads means of model 0, with a lag.
-- Model 0 may read model 1's last step in turn. No model restarts to the same bits.

type
  Flaw: enum {
    none, checkpoint_at_once, detach_unsynced, finished_at_once, own_puts_unsynced, one_disk_syncs,
    counted_at_near, window_begun, sync_awaits_puts, answer_after_cut, old_disk_passes };

const
  FLAW: none; STEPS: 4; WINDOW: 2; LAG: 0; BEHIND: 2; CUTS: 1;
  CYCLE: true;
  OLD_DISKS: false;     -- whether a cut may leave one disk only, and an earlier copy of it

type
  Model: 0..1;  Holder: enum { FAR, NEAR };  Step: 0..STEPS - 1;  Time: 0..STEPS;  Bits: 0..CUTS + 1;
  Call: enum { PUTS, GETS, CHECKPOINT, DETACH, CLOSE, FINISHED };
  Shard: record
    bits: array [Step] of Bits; next: Time;
    disk: array [Holder] of Time;            -- the first put that each lacks
    relied: Time;                            -- The coordinator has recorded that something rests on these.
    saved, covered: Time;                    -- as near knows it, and once the sync under way has ended
    sync: enum { IDLE, ASKED, AT_FAR, AT_BOTH };
  end;
  Rank: record
    time, checkpoint: Time; call: Call; detached: boolean;
    wants: array [Model] of Time;            -- what its call awaits of each shard
    late: Time;                              -- a checkpoint whose commit a power cut has overtaken
    has: array [Step] of Bits;               -- the referee: its source's puts that it has built on
  end;

var shard: array [Model] of Shard; rank: array [Model] of Rank; cuts: 0..CUTS; refused, done: boolean;

function reads(c: Model): boolean; begin return c = 1 | CYCLE; end;
function window(c: Model): Time; begin return c = 1 ? WINDOW : 1; end;
function lag(c: Model): Time; begin return c = 1 ? LAG : 1; end;

function is_due(c: Model; t: Step): boolean; begin
  return reads(c) & t % window(c) = 0 & t + 1 >= window(c) + lag(c);
end;

-- The time after the last put that the reads before this cut hold.
function puts_before(c: Model; cut: Time): Time; var found: Time; begin
  found := 0;
  for t: Step do
    if t < cut & is_due(c, t) then found := t + 1 - lag(c); end;
  end;
  return found;
end;

function has_credit(c: Model; s: Step): boolean; begin
  alias r: rank[1 - c] do
    return s < shard[c].next | !reads(1 - c) | r.detached | r.time = STEPS
      | s + lag(1 - c) < r.time + BEHIND * window(1 - c);
  end;
end;

-- A sync covers only the puts that exist, so it waits for no rank.
procedure await(c: Model; call: Call; own, source: Time); begin
  alias r: rank[c] do
    r.call := call;
    r.wants[c] := own < shard[c].next ? own : shard[c].next;
    r.wants[1 - c] := source < shard[1 - c].next | FLAW = sync_awaits_puts ? source : shard[1 - c].next;
    if !reads(c) then r.wants[1 - c] := 0; end;
  end;
end;

function is_answered(c: Model): boolean; begin
  return forall s: Model do rank[c].wants[s] <= shard[s].saved end;
end;

startstate begin clear shard; clear rank; cuts := 0; refused := false; done := false; end;

ruleset c: Model do alias r: rank[c]; own: shard[c]; source: shard[1 - c] do
  -- The first saved bytes stand. A replay that differs from them raises, which is not silent.
  rule "a put returns" !refused & r.call = PUTS & r.time < STEPS & has_credit(c, r.time)
  ==> begin
    assert r.time <= own.next "a put is lost that a checkpoint needs";
    if r.time = own.next then own.bits[r.time] := cuts + 1; own.next := own.next + 1; end;
    r.call := GETS;
  end;

  rule "a get returns, if one is due"
    r.call = GETS & (r.detached | !is_due(c, r.time) | r.time < source.next + lag(c))
  ==> begin
    for s: Step do
      if !r.detached & is_due(c, r.time) & s + lag(c) <= r.time & s + lag(c) + window(c) > r.time
      then r.has[s] := source.bits[s]; end;
    end;
    r.time := r.time + 1; r.call := PUTS;
  end;

  rule "a checkpoint begins" !refused & r.call = PUTS & r.time > r.checkpoint & r.time < STEPS
  ==> var before: Time; begin
    before := FLAW = checkpoint_at_once ? 0 : puts_before(c, r.time);
    if FLAW = window_begun & before > 0 then before := before + 1 - window(c); end;
    await(c, CHECKPOINT, r.time, before);
  end;

  rule "a detach begins" !refused & r.call = PUTS & c = 1 & !r.detached
  ==> begin await(c, DETACH, STEPS, FLAW = detach_unsynced ? 0 : STEPS); end;

  rule "a close begins" !refused & r.call = PUTS & r.time = STEPS
  ==> begin
    await(c, CLOSE, FLAW = own_puts_unsynced ? 0 : STEPS, FLAW = finished_at_once ? 0 : STEPS);
  end;

  rule "the call is answered" (r.call = CHECKPOINT | r.call = DETACH | r.call = CLOSE) & is_answered(c)
  ==> begin
    for s: Model do if OLD_DISKS & r.wants[s] > shard[s].relied then shard[s].relied := r.wants[s]; end; end;
    if r.call = CHECKPOINT then r.checkpoint := r.time; end;
    r.detached := r.detached | r.call = DETACH;
    r.call := r.call = CLOSE ? FINISHED : PUTS; clear r.wants;
  end;

  rule "a commit from before the power cut is recorded" r.late > 0
  ==> begin r.checkpoint := r.late; r.late := 0; end;

  -- Puts go on meanwhile, and overtake the entry on its way from far to near.
  rule "near asks far for a synced entry"
    own.sync = IDLE & own.saved < own.next & exists d: Model do rank[d].wants[c] > own.saved end
  ==> begin own.sync := ASKED; own.covered := own.next; end;

  rule "far writes the shard" own.sync = ASKED
  ==> begin
    own.disk[FAR] := own.next; own.sync := AT_FAR;
    if FLAW = one_disk_syncs then own.saved := own.covered; end;
  end;

  rule "near writes the shard" own.sync = AT_FAR
  ==> begin
    own.disk[NEAR] := own.next; own.sync := AT_BOTH;
    if FLAW = counted_at_near then own.covered := own.next; end;
  end;

  rule "near hears that both have" own.sync = AT_BOTH
  ==> begin own.saved := own.covered; own.covered := 0; own.sync := IDLE; end;
end; end;

-- Each shard goes on from one of its disks: the newer, or the one that is left.
ruleset h0: Holder; h1: Holder; old: Time do
  rule "the power fails, and the next job starts" cuts < CUTS & !refused & (OLD_DISKS | old = STEPS)
  ==> begin
    cuts := cuts + 1;
    for c: Model do alias own: shard[c]; r: rank[c] do
      own.next := own.disk[c = 0 ? h0 : h1];
      if c = 0 & old < own.next then own.next := old; end;
      for s: Step do if s >= own.next then own.bits[s] := 0; end; end;
      for h: Holder do own.disk[h] := own.next; end;
      own.saved := 0; own.covered := 0; own.sync := IDLE;
      if FLAW = answer_after_cut & r.call = CHECKPOINT & r.time <= own.next then
        r.late := r.time; r.call := PUTS; clear r.wants;
      elsif r.detached & r.call != FINISHED then  -- It repeats no read, and puts on from where it is.
        r.time := own.next; r.call := PUTS; clear r.wants;
      elsif r.call != FINISHED then
        r.time := r.checkpoint; r.call := PUTS; clear r.wants;
        for s: Step do if s >= puts_before(c, r.checkpoint) then r.has[s] := 0; end; end;
      end;
    end; end;
    refused := FLAW != old_disk_passes & exists c: Model do shard[c].next < shard[c].relied end;
  end;
end;

invariant "a step has two versions" refused | forall c: Model do forall s: Step do
  rank[c].has[s] = 0 | shard[1 - c].bits[s] = 0 | rank[c].has[s] = shard[1 - c].bits[s]
end end;

invariant "a finished rank's put is lost"
  refused | forall c: Model do rank[c].call = FINISHED -> shard[c].next = STEPS end;

rule "the run is over" refused | forall c: Model do rank[c].call = FINISHED end
==> begin done := !done; end;

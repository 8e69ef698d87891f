-- What a producer keeps for a reader that closes, joins again or detaches. The producer's near goes
-- by the cursors that it last heard, which may be old, or come from a deposed holder.

type Flaw: enum { none, close_drops, attach_unheard, deposed_cursors, detach_lapses, detach_at_once,
                  close_ends_replay };

const FLAW: none; GUEST: false; CHECKPOINTS: false; STEPS: 4; BEHIND: 1; FAILOVERS: 1;

type
  Epoch: 0..FAILOVERS;  Time: 0..STEPS;
  Cursors: record unread: Time; closed, detached: boolean; end;

var
  epoch, heard_from: Epoch;                -- of the reader's shard
  near: array [Epoch] of Cursors;          -- a deposed one lives on
  sent: array [Epoch] of record cursors: Cursors; asks, on_its_way: boolean; end;
  heard: Cursors;
  next, floor: Time;                       -- the producer's first unput step, and its first kept
  rank: enum {READING, CLOSED, ATTACHING};
  detached: boolean;                       -- in the coordinator's records
  detaching: boolean;                      -- there too: it waits for a checkpoint or the close
  checkpoint: Time;
  repeats_to: Time;                        -- there too: a restart repeats the reads before this
  finished: boolean;

function passable(): boolean;
begin return heard.detached | (heard.closed & (GUEST | FLAW = close_drops)); end;

startstate begin
  epoch := 0; heard_from := 0; clear near; clear sent; clear heard; next := 0; floor := 0;
  rank := READING; detached := false; detaching := false; checkpoint := 0; finished := false;
  repeats_to := 0;
end;

rule "a put" next < STEPS & (next < heard.unread + BEHIND | next < floor + BEHIND | passable()) ==>
begin next := next + 1; end;

rule "a release" repeats_to <= checkpoint | FLAW = close_ends_replay ==> begin
  if passable() & (heard.detached | next > heard.unread + BEHIND) then floor := next;
  elsif CHECKPOINTS then if checkpoint > floor then floor := checkpoint; end;
  elsif heard.unread > floor then floor := heard.unread; end;
end;

rule "a get" rank = READING & !detaching & near[epoch].unread < (detached ? repeats_to : next) ==>
begin
  assert floor <= near[epoch].unread "a step is lost";
  near[epoch].unread := near[epoch].unread + 1;
end;

rule "the rank closes" rank = READING ==> begin rank := CLOSED; near[epoch].closed := true; end;

rule "it detaches" rank = READING & !GUEST ==> begin detaching := true; end;

rule "that takes effect" detaching
  & (!CHECKPOINTS | checkpoint = near[epoch].unread | rank = CLOSED | FLAW = detach_at_once) ==>
begin
  if CHECKPOINTS & rank = CLOSED & !detached then repeats_to := near[epoch].unread; end;
  detached := true; detaching := false;
end;

rule "a checkpoint" CHECKPOINTS & rank = READING ==> begin checkpoint := near[epoch].unread; end;

rule "it restarts from there" CHECKPOINTS & rank = READING ==> begin
  assert !detached | near[epoch].unread <= checkpoint | near[epoch].unread <= repeats_to
    "a step is lost";
  near[epoch].unread := checkpoint; detaching := false;
end;

rule "its near hears of that" detached ==> begin near[epoch].detached := true; end;

rule "it joins again" rank = CLOSED ==> begin
  near[epoch].closed := false; detaching := false;
  if CHECKPOINTS then near[epoch].unread := checkpoint; end;
  rank := GUEST & FLAW != attach_unheard ? ATTACHING : READING;
  if FLAW = detach_lapses then detached := false; near[epoch].detached := false; end;
  if GUEST | FLAW = detach_lapses then
    if floor > near[epoch].unread then near[epoch].unread := floor; end;
  end;
end;

rule "its shard fails over" epoch < FAILOVERS ==>
begin near[epoch + 1] := near[epoch]; epoch := epoch + 1; end;

ruleset e: Epoch do alias s: sent[e] do
  rule "a near reports" !s.on_its_way ==>
  begin s.cursors := near[e]; s.asks := rank = ATTACHING & e = epoch; s.on_its_way := true; end;

  rule "the report arrives" s.on_its_way ==> begin
    if e >= heard_from | FLAW = deposed_cursors then heard := s.cursors; heard_from := e; end;
    if s.asks & e = epoch then               -- the guest is told its first read, and attach returns
      rank := READING;
      if floor > near[e].unread then near[e].unread := floor; end;
    end;
    clear s;
  end;
end; end;

rule "the run is over" next = STEPS ==> begin finished := !finished; end;

-- A reader's position, on its way to the disks, while its producer releases by what near has.
-- With PERIOD = 1 the input is an ordinary one. Otherwise it is read between its puts, and each get
-- needs the next put too. Reads are numbered, and gets have times. A crash leaves near's cursor, or
-- the disks', which stands for the other holder's in a shard that is not synced.

type Flaw: enum {
  none, position_unawaited, put_before_position, past_by_puts, release_by_ask, credit_by_reads,
  cut_before_position, detach_unawaited
};

const FLAW: none; STEPS: 9; PERIOD: 3; CUT: 4; DEPTH: 4; SYNCED: true;

type
  Time: 0..STEPS + PERIOD;
  Cursor: record kept, unread, position: Time; end;
  Kind: enum {EMPTY, POSITION, GET, READ_DONE};
  Entry: record kind: Kind; time: Time; applied: boolean; end;

var
  clock, next: Time;                 -- the model's next get, and the rank's next read
  told, asked, has_cut, crashed, detached, gave_up: boolean;
  log: array [0..DEPTH] of Entry;    -- the calls that have no answer yet
  near, safe: Cursor;
  floor: Time;                       -- the producer has released the reads before this one

function most(a, b: Time): Time; begin return a > b ? a : b; end;
function before(a: Time): Time; begin return a > 0 ? a - 1 : 0; end;
function last_needed(t: Time): Time; begin return PERIOD = 1 ? t : t / PERIOD + 1; end;
function awaits(kind: Kind): boolean; begin return exists i: 0..DEPTH do log[i].kind = kind end; end;
function may_get(): boolean; begin
  return !crashed & !detached & clock < STEPS & (clock < CUT | has_cut) & log[DEPTH].kind = EMPTY;
end;
function is_placed(): boolean; begin return !awaits(POSITION) | FLAW = position_unawaited; end;

function is_past(c: Cursor): boolean; begin
  return c.unread > last_needed(CUT - 1) + 1 | (c.position > CUT & FLAW != past_by_puts);
end;

-- The first read for which the producer waits.
function credit(c: Cursor): Time; begin
  if c.position = 0 | FLAW = credit_by_reads then return c.unread; end;
  return most(c.unread, last_needed(c.position - 1) + 1);
end;

procedure send(kind: Kind; time: Time); begin
  for i: 0..DEPTH do if log[i].kind = EMPTY then log[i].kind := kind; log[i].time := time; return; end; end;
end;

procedure apply(var c: Cursor; e: Entry); begin
  if e.kind = POSITION then c.position := e.time;
  elsif e.kind = GET then c.kept := e.time; c.unread := e.time;
  else c.unread := e.time; c.kept := e.time - 1;
  end;
end;

startstate begin
  clear log; clear near; clear safe; clock := 0; next := 0; floor := 0;
  told := true; asked := false; has_cut := false; crashed := false; detached := false; gave_up := false;
end;

rule "the rank tells its position" !crashed & !told & log[DEPTH].kind = EMPTY ==>
begin send(POSITION, clock); told := true; end;

rule "a get asks for a read"
  may_get() & told & !asked & next <= last_needed(clock) & (is_placed() | FLAW = put_before_position)
==> begin send(GET, next); asked := true; end;

rule "a get makes a read"
  may_get() & told & next <= last_needed(clock) & (is_placed() | FLAW = put_before_position)
  & (asked ? !awaits(GET) : next > 0 & !awaits(READ_DONE))
==> begin next := next + 1; asked := false; send(READ_DONE, next); end;

rule "a get returns" may_get() & told & next > last_needed(clock) & is_placed() ==>
begin clock := clock + 1; told := PERIOD = 1; end;

rule "the cut is complete"
  !crashed & clock = CUT & log[0].kind = EMPTY & (told | FLAW = cut_before_position)
==> begin has_cut := true; end;

rule "the rank's detach is recorded"
  !crashed & !detached & (PERIOD > 1 | next = clock)  -- A get that is broken off takes its read back.
  & ((told & log[0].kind = EMPTY) | FLAW = detach_unawaited)
==> begin detached := true; end;

rule "it is recorded though the holders have not answered" !crashed & !detached & (PERIOD > 1 | next = clock)
==> begin detached := true; gave_up := true; end;

rule "near applies an entry" !crashed ==> begin
  for i: 0..DEPTH do
    if log[i].kind != EMPTY & !log[i].applied then apply(near, log[i]); log[i].applied := true; return; end;
  end;
end;

rule "an entry is safe, and is answered" !crashed & log[0].applied ==> begin
  apply(safe, log[0]);
  for i: 1..DEPTH do log[i - 1] := log[i]; end;
  clear log[DEPTH];
end;

rule "the producer releases" !crashed ==> var kept: Time; begin
  kept := near.kept;
  if SYNCED & FLAW != release_by_ask & kept = near.unread then kept := before(kept); end;
  floor := most(floor, PERIOD = 1 ? kept : before(kept));
end;

ruleset from_near: boolean do
  rule "the rank dies, and a new life joins" !crashed ==> var c: Cursor; begin
    if from_near then c := near; else c := safe; end;
    assert PERIOD = 1 | c.position + 1 >= clock "next_time repeats more than one read";
    assert !detached | (PERIOD = 1 ? c.unread : c.position) = clock
      | (gave_up & (PERIOD = 1 ? c.unread : c.position) + 1 = clock) "a detached rank is told where it stopped";
    assert !has_cut | is_past(c) | floor <= CUT / PERIOD "what a restart at the cut needs is kept";
    assert has_cut | !is_past(c) "a model that stopped at the cut is refused";
    if has_cut then                  -- The run goes back.
      c.unread := CUT / PERIOD; if c.position > CUT then c.position := CUT; end;
      assert credit(c) = last_needed(CUT - 1) + 1 "a rewind leaves the room that there was at the cut";
    end;
    crashed := true;
  end;
end;

rule "the story is over" crashed ==> begin told := !told; end;

invariant "credit is for reads that were made" credit(near) <= next;

-- A get that tells of its read, and is then interrupted or killed before it returns.
-- A life that is replaced while it is frozen never wakes here, since get.m checks zombies.
-- A failover is one step.

type Flaw: enum {
  none, no_receipt, successor_silent, interrupt_untold, seal_keeps_note,
  dead_rank_heard, credit_by_note, cursor_is_receipt, note_is_receipt, receipt_unsent,
  confirms_no_receipt, successor_unmarks, dropped_is_dead, repeat_by_cursor };

const FLAW: none; READS: 3; LIVES: 3; FAILOVERS: 1; INTERRUPTS: 1; POLLS: 1;
  DEPTH: 3; SYNCED: false;
  DROPS: 0;        -- of a living rank's connection, by near
  DISKS: false;    -- whether to follow what a synced shard would know after a power cut

type
  Count: 0..READS + 1;  Life: 0..LIVES;  Attachment: 0..LIVES + FAILOVERS + INTERRUPTS + DROPS;
  Cursor: record
    kept, unread, reach: Count;
    in_doubt: boolean;                 -- the get before `unread` is not known to have returned
    offered: Count;  offered_to: Life; -- as in get.m
  end;
  Kind: enum {EMPTY, JOIN, GET, READ_DONE, NOTE, TAKE_BACK, RECEIPT};
  Entry: record
    kind: Kind; time: Count; notes: boolean; author: Attachment; life: Life;
    sure: boolean;                     -- that the get returned, or that no life's did if it is taken back
    unsynced: boolean;
  end;
  Queue: array [0..DEPTH] of Entry;

var
  rank: record
    phase: enum {DEAD, JOINING, IDLE, ASKED, FETCHED, NOTED, TOLD};
    attached, cursor_saved: boolean;
    next, offered: Count;  has_read: boolean;
    taken_back: Count;                 -- that read plus one, or 0
  end;
  life: Life;  attachment: Attachment;
  words: array [Attachment] of record shared: boolean; noted, returned: Count; end;
  wire, log: Queue;                    -- from the rank to far, and from far to near
  far, near, disk: Cursor;
  advance: Count;                      -- on the disks: the read, plus one, that needs no further write
  last_get: Count;                     -- at far: its time plus one, if the attachment's last call was one
  drops: 0..DROPS;
  session, watched: Attachment;        -- near's
  ended: boolean;                      -- near has seen the watched attachment's connection end
  heard: Life;  heard_at: Count;
  passed_on: Count;                    -- the last receipt that near has sent far
  returned: Count;                     -- the referee: how many reads have returned
  in_doubt: boolean;                   -- a read is told that has not returned, and is not yet taken back
  unknowable: boolean;                 -- and the word that showed so is lost, or there was none
  failovers: 0..FAILOVERS;  interrupts: 0..INTERRUPTS;  polls: 0..POLLS;  finished: boolean;

function most(a, b: Count): Count; begin return a > b ? a : b; end;
function before(a: Count): Count; begin return a > 0 ? a - 1 : 0; end;
function noted(): Count; begin return words[watched].noted; end;
function unreturned(): boolean; begin return noted() > words[watched].returned; end;
function died_in_it(): boolean; begin return ended & unreturned(); end;
function at_rest(): boolean; begin
  return rank.phase = IDLE & rank.attached & wire[0].kind = EMPTY & log[0].kind = EMPTY;
end;

-- The first read for which the producer waits.
function awaited(): Count; var known: Count; begin
  known := noted() <= near.unread ? near.unread : (SYNCED ? near.unread + 1 : noted());
  if FLAW != credit_by_note & (heard = life ? unreturned() : died_in_it()) & noted() <= known then
    return noted() - 1;
  end;
  return known;
end;

procedure push(var q: Queue; e: Entry); begin
  for i: 0..DEPTH do if q[i].kind = EMPTY then q[i] := e; return; end; end;
  error "DEPTH is too small";
end;

procedure pop(var q: Queue; var e: Entry); begin
  e := q[0];
  for i: 1..DEPTH do q[i - 1] := q[i]; end;
  clear q[DEPTH];
end;

procedure send(kind: Kind; time: Count; notes: boolean); var e: Entry; begin
  e.kind := kind; e.time := time; e.notes := notes; e.author := attachment; e.unsynced := false;
  e.life := kind = JOIN ? 0 : life;
  e.sure := kind = TAKE_BACK ? (time >= rank.offered | FLAW = successor_unmarks) : (kind = READ_DONE & rank.phase != TOLD);
  if rank.attached then push(wire, e); end;
end;

procedure offer(var c: Cursor; unread: Count; l: Life); begin
  if unread > c.offered then c.offered := unread; c.offered_to := l;
  elsif unread = c.offered & l != c.offered_to then c.offered_to := 0;
  end;
end;

procedure withdraw(var c: Cursor; time: Count); begin
  if c.offered = time + 1 then c.offered := time; c.offered_to := 0; end;
end;

procedure pass(var c: Cursor; unread: Count; l: Life); begin
  if unread > c.unread then
    c.unread := unread; c.kept := most(c.kept, unread - 1); c.reach := c.kept + 1;
    c.in_doubt := FLAW != cursor_is_receipt;
  end;
  if unread > 0 then offer(c, unread, l); end;
end;

procedure receipt(var c: Cursor; unread: Count); begin
  if unread >= c.unread then c.in_doubt := false; end;
end;

procedure take_back(var c: Cursor; time: Count); begin
  if c.kept <= time & time < c.unread then c.unread := time; c.in_doubt := false; end;
end;

procedure begin_get(var c: Cursor; time: Count); begin
  if time > c.kept then c.kept := time; c.unread := time; c.reach := time + 1; c.in_doubt := false; end;
end;

procedure apply(var c: Cursor; e: Entry); begin
  if e.kind = READ_DONE then pass(c, e.time, e.life); if e.sure then receipt(c, e.time); end;
  elsif e.kind = NOTE then pass(c, e.time, e.life);
  elsif e.kind = RECEIPT then pass(c, e.time, e.life); receipt(c, e.time);
  elsif e.kind = JOIN & e.time > c.kept then
    c.kept := e.time; c.unread := e.time; c.reach := most(c.reach, e.time); c.in_doubt := false;
  elsif e.kind = TAKE_BACK then take_back(c, e.time); if e.sure then withdraw(c, e.time); end;
  elsif e.kind = GET then
    c.kept := most(c.kept, e.time); c.reach := c.kept + 1; offer(c, e.time + 1, e.life);
    if e.time = c.kept then c.unread := e.time; c.in_doubt := false; end;
  end;
end;

-- What near's closed word adds to a cursor.
procedure heed_word(var c: Cursor); var stopped: Count; begin
  if watched = 0 then return; end;
  pass(c, noted(), heard); receipt(c, words[watched].returned);
  stopped := most(heard_at, noted());
  if died_in_it() then stopped := noted() - 1; take_back(c, stopped); end;
  if c.offered_to = heard then withdraw(c, stopped); end;
end;

procedure end_session(); begin ended := ended | (session > 0 & watched = session); session := 0; end;

startstate begin
  clear rank; clear words; clear wire; clear log; clear far; clear near;
  life := 0; attachment := 0; session := 0; watched := 0; ended := false; heard := 0;
  heard_at := 0; passed_on := 0; returned := 0; in_doubt := false; unknowable := false; finished := false;
  clear disk; advance := 0; last_get := 0; drops := DROPS;
  failovers := FAILOVERS; interrupts := INTERRUPTS; polls := POLLS;
end;

---------------------------------------------------------------------------------- The rank

ruleset beside_near: boolean do
  rule "the rank attaches" !rank.attached & (rank.phase = DEAD | rank.phase = IDLE) ==> begin
    if rank.phase != DEAD then end_session(); elsif !ended then unknowable := unknowable | in_doubt; end;
    clear wire; last_get := 0;
    attachment := attachment + 1; session := attachment;
    for a: Attachment do if a != watched then clear words[a]; end; end;
    rank.attached := true; words[attachment].shared := beside_near; rank.cursor_saved := false;
    if rank.phase = DEAD then rank.phase := JOINING; send(JOIN, 0, false); return; end;
    if rank.taken_back > 0 & FLAW != interrupt_untold
      & (!rank.has_read | rank.next = rank.taken_back - 1)
    then send(TAKE_BACK, rank.taken_back - 1, false); end;
    if rank.has_read then send(READ_DONE, rank.next, beside_near); end;
  end;
end;

rule "a get finds its cursor saved, and far confirms its life"
  rank.phase = IDLE & rank.attached & rank.next < READS & rank.cursor_saved & words[attachment].shared
  & wire[0].kind != NOTE
==> begin
  rank.phase := FETCHED; offer(far, rank.next + 1, life);
  if FLAW != confirms_no_receipt then receipt(far, rank.next); end;
  if !SYNCED then begin_get(far, rank.next); end;
end;

rule "a get is sent" rank.phase = IDLE & rank.attached & rank.next < READS & wire[DEPTH].kind = EMPTY
==> begin send(GET, rank.next, false); rank.phase := ASKED; end;

rule "a poll times out" rank.phase = ASKED & polls > 0 ==> begin polls := polls - 1; rank.phase := IDLE; end;

rule "a get finds its attachment over" (rank.phase = ASKED | rank.phase = FETCHED) & !rank.attached
==> begin rank.phase := IDLE; end;

rule "a get notes its read" rank.phase = FETCHED & rank.attached & wire[DEPTH].kind = EMPTY ==> begin
  rank.phase := NOTED; in_doubt := true;
  if words[attachment].shared then words[attachment].noted := rank.next + 1; else unknowable := true; end;
  if FLAW = no_receipt then words[attachment].returned := rank.next + 1; end;
end;

rule "a get sends its cursor" rank.phase = NOTED ==> begin
  rank.phase := TOLD; rank.next := rank.next + 1; rank.has_read := true;
  rank.cursor_saved := !SYNCED & rank.attached & words[attachment].shared;
  send(rank.cursor_saved ? NOTE : READ_DONE, rank.next, words[attachment].shared);
end;

rule "a get returns" rank.phase = TOLD ==> begin
  rank.phase := IDLE; words[attachment].returned := rank.next;
  returned := most(returned, rank.next); in_doubt := false; unknowable := false;
end;

rule "a get is interrupted"
  interrupts > 0 & rank.phase != DEAD & rank.phase != JOINING & rank.phase != IDLE
==> begin
  interrupts := interrupts - 1;
  if rank.phase = TOLD then rank.next := rank.next - 1; end;
  rank.taken_back := rank.next + 1; rank.phase := IDLE; rank.attached := false;
end;

rule "the rank is killed" rank.phase != DEAD & rank.phase != JOINING & life < LIVES ==> begin clear rank; end;

------------------------------------------------------------------------------- The holders

rule "near sees the connection end" session > 0 & rank.phase = DEAD ==> begin end_session(); end;

-- The rank learns of it only when it next waits, so a get that has noted its read goes on.
rule "near drops the connection" drops > 0 & session > 0 & rank.phase != DEAD & rank.phase != JOINING ==> begin
  drops := drops - 1; rank.attached := false;
  if FLAW = dropped_is_dead then end_session(); else session := 0; end;
end;

function has_asked(time: Count): boolean; begin
  return (time < far.kept | (time = far.kept & time = far.unread)) & far.reach = far.kept + 1;
end;

rule "far takes a call" wire[0].kind != EMPTY & log[DEPTH].kind = EMPTY ==> var e: Entry; begin
  pop(wire, e);
  if e.kind = JOIN then e.time := far.kept; end;
  if DISKS then
    e.unsynced := e.kind = GET & has_asked(e.time) & (last_get = e.time + 1 | FLAW = repeat_by_cursor);
    last_get := e.kind = GET ? e.time + 1 : 0;
  end;
  apply(far, e);
  if e.kind != NOTE then push(log, e); end;
end;

function last_receipt(): Count; begin return FLAW = note_is_receipt ? noted() : words[watched].returned; end;

-- Far takes only those of the present attachment.
function has_receipt(): boolean; begin
  return watched > 0 & watched = attachment & FLAW != receipt_unsent
    & last_receipt() > passed_on & last_receipt() >= near.unread + (near.in_doubt ? 0 : 1);
end;

rule "near's tick passes a receipt to far" has_receipt() & log[DEPTH].kind = EMPTY ==> var e: Entry; begin
  clear e; e.kind := RECEIPT; e.time := last_receipt(); e.life := heard; passed_on := e.time;
  apply(far, e); push(log, e);
end;

procedure take_note(); begin
  if !SYNCED & noted() > near.kept + 1 then begin_get(near, noted() - 1); offer(near, noted(), heard); end;
end;

rule "near takes in a note" true ==> begin take_note(); end;

procedure join(trusts: boolean); var c: Cursor; kept, told, reach: Count; begin
  life := life + 1; take_note();
  if noted() > 0 then offer(near, noted(), heard); end;
  c := near; heed_word(c);
  kept := c.kept; told := c.in_doubt ? kept : c.unread; reach := most(c.reach, c.unread);
  assert told <= returned "next_time skips a read";
  assert told + 1 >= returned "next_time repeats more than one read";
  assert c.offered >= returned "a read is repeated without its mark";
  assert told >= words[watched].returned | heard < life - 1 "a read is repeated though near has its receipt";
  rank.offered := c.offered;
  if told > 0 then send(READ_DONE, told, false); end;
  if kept = told & told < reach & FLAW != successor_silent then
    rank.taken_back := told + 1; send(TAKE_BACK, told, false);
  end;
  rank.phase := IDLE; rank.next := trusts ? told : returned; returned := most(returned, rank.next);
end;

ruleset trusts: boolean do
  rule "near applies an entry" log[0].kind != EMPTY & (trusts | log[0].kind = JOIN) ==> var e: Entry; begin
    pop(log, e); apply(near, e);
    if DISKS & !e.unsynced then
      apply(disk, e);
      if e.notes then advance := most(advance, e.time + 1); end;
    end;
    if e.kind = TAKE_BACK then
      if noted() = e.time + 1 then take_note(); watched := 0; ended := false; end;
      if e.time = returned & e.author = attachment then in_doubt := false; unknowable := false; end;
    end;
    if FLAW = dead_rank_heard & e.author = attachment & e.notes & died_in_it() then watched := 0; end;
    if e.author != session then return; end;
    if e.kind = GET | e.notes then
      heard := life; heard_at := e.time; ended := false; passed_on := 0;
      watched := words[session].shared ? session : 0;
    end;
    if !rank.attached then return; end;
    if e.kind = JOIN then join(trusts);
    elsif e.kind = GET & rank.phase = ASKED & e.time = rank.next then rank.phase := FETCHED;
    elsif e.kind = READ_DONE & rank.has_read & e.time = rank.next then rank.cursor_saved := true;
    end;
  end;
end;

ruleset from_near: boolean do
  rule "the shard fails over" failovers > 0 ==> begin
    failovers := failovers - 1;
    unknowable := unknowable | (in_doubt & !at_rest() & !(from_near & ended));
    if from_near then
      ended := ended & FLAW != seal_keeps_note; heed_word(near);
      far := near;
    else near := far;
    end;
    if DISKS then disk := near; end;
    clear wire; clear log; session := 0; watched := 0; ended := false; heard := 0;
    heard_at := 0; passed_on := 0; rank.attached := false;
    if rank.phase = JOINING then rank.phase := DEAD; end;
  end;
end;

invariant "what a life needs is kept" near.kept <= returned & far.kept <= returned;

invariant "no power cut repeats a read without its mark" DISKS -> most(disk.offered, advance) >= returned;

invariant "no put passes max_behind" awaited() <= returned | unknowable;

invariant "no producer waits for a read that has returned"
  at_rest() & rank.has_read -> awaited() >= rank.next;

invariant "doubt ends within a tick"
  at_rest() & rank.has_read & !in_doubt & words[attachment].shared & far.in_doubt -> has_receipt();

rule "the run is over" rank.phase = IDLE & rank.next = READS ==> begin finished := !finished; end;

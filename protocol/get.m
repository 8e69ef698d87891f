-- One input of one rank: its cursor on two holders, and what its producer releases.
-- A failover is one step here, since put.m checks its parts. Reads are numbered from 0, and a
-- cursor's `unread` is the number of reads that have returned. The producer is never late, and
-- releases at once whatever any near holder lets go, even one that has been replaced.

type Flaw: enum {
  none, no_wait_for_cursor, get_ignores_word, attach_keeps_words, close_commits_only, seal_drops_note,
  far_unasked, poll_keeps_answer, wordless_unlogged, get_before_okay, get_unfenced, no_advance,
  trust_any_word, note_in_new_word, release_last_read, release_by_word,
  confirms_no_offer, returns_unnoted, withdraws_any_offer, join_forgets_offer,
  confirms_no_cursor, join_lacks_kept, seal_drops_calls, attach_drops_calls, grant_outlives_life,
  passes_any_get, passes_next_time, expects_no_offer, expects_no_advance, expects_no_cursor, expects_for_good,
  join_at_once };

const FLAW: none; READS: 3; LIVES: 2; FAILOVERS: 1; RETRIES: 1;
  SYNCED: false;   -- every cursor goes by the log
  CHECKPOINTS: true;   -- only then may a life begin past next_time, from a restart file of its own

type
  Count: 0..READS + 1;  Life: 1..LIVES;
  Cursor: record
    kept, unread: Count;
    reach: Count;        -- the last read at which a new life may begin
    advance: Count;      -- a read that the rank may have made with no message
    offered: Count;      -- some life may have got the reads before this
    offered_to: 0..LIVES;   -- the only life that may have got the last of them, or 0
  end;
  Holder: record cursor: Cursor; joined, attached: 0..LIVES; end;
  Kind: enum {EMPTY, JOIN, GET, READ_DONE};
  Entry: record
    kind: Kind; time: Count; notes: boolean;
    life: 0..LIVES;
    caller: 0..LIVES;    -- the same, but 0 once that attachment is over
  end;
  Words: record
    takes_reads: boolean;
    at_near: boolean;    -- the present near holder has them
    displaced: boolean;  -- the referee: a later life has attached at the broker that has them
    noted: Count;
  end;
  Rank: record
    phase: enum {GONE, DETACHED, ATTACHING, JOINING, ATTACHED};
    far_heard, near_heard: boolean;
    has_segment: boolean;
    started: boolean;    -- it has chosen its first read
    has_read: boolean;
    is_expected: boolean;   -- far has been told, with a put, that it may make its next read
    too_late: boolean;   -- the referee: its get began after a later life had joined
    next: Count;
    tells: Count;        -- the cursor that it has to send, or 0
    carrier: enum {NONE, IN_LOG, SAVED};   -- of that cursor
    get: enum {NOT_BEGUN, ASKED, RECORDED, CLEARED};
  end;

var
  rank: array [Life] of Rank;
  words: array [Life] of Words;
  far, near: Holder;
  granted: 0..LIVES;                   -- whose confirmations and notes far's threads serve
  untaken: boolean; served: Cursor;    -- far's cursor, with those that Python has yet to take in
  log: array [0..1] of Entry;
  watched: record life, owner: 0..LIVES; time, noted: Count; end;   -- `life` is 0 once it is closed
  floor: Count;                        -- the producer has released the reads before this one
  returned, asked: Count;              -- the referee: how far the lives have got, up to their heirs' joins
  stopped_at: Count;                   -- and the latest to make a read
  got: Count;                          -- and any life, even after its heir joined
  started: 0..LIVES;
  lives: Life;  failovers: 0..FAILOVERS;  retries: 0..RETRIES;  calm, finished: boolean;

function most(a, b: Count): Count; begin return a > b ? a : b; end;
function before(a: Count): Count; begin return a > 0 ? a - 1 : 0; end;
function noted(): Count; begin return watched.life > 0 ? words[watched.life].noted : watched.noted; end;
function may_call(l: Life): boolean; begin
  return rank[l].phase = ATTACHED & far.attached = l & log[1].kind = EMPTY;
end;

procedure offer(var c: Cursor; unread: Count; l: 0..LIVES); begin
  if unread > c.offered then c.offered := unread; c.offered_to := l;
  elsif unread = c.offered & l != c.offered_to then c.offered_to := 0;
  end;
end;

-- Near's word is closed, so its life makes no read that it has not noted there.
procedure heed_word(var c: Cursor); begin
  if watched.owner = 0 then return; end;
  offer(c, noted(), watched.owner);
  if c.offered = most(watched.time, noted()) + 1 & (c.offered_to = watched.owner | FLAW = withdraws_any_offer)
  then c.offered := c.offered - 1; c.offered_to := 0; end;
end;

procedure pass(var c: Cursor; unread: Count; notes: boolean); begin
  if notes then c.advance := most(c.advance, unread); end;
  if unread > c.unread then
    c.unread := unread; c.reach := most(c.kept + 1, unread);
    c.kept := most(c.kept, FLAW = release_last_read ? unread : unread - 1);
  end;
end;

procedure ask(var c: Cursor; time: Count); begin
  c.kept := most(c.kept, time); c.unread := most(c.unread, time); c.reach := c.kept + 1;
end;

procedure apply(var c: Cursor; e: Entry); begin
  if e.kind = READ_DONE then pass(c, e.time, e.notes); offer(c, e.time, e.life);
  elsif e.kind = GET then offer(c, e.time + 1, e.life); ask(c, e.time);
  elsif e.time > c.kept then c.kept := e.time; c.unread := e.time; c.reach := most(c.reach, e.time);
  end;
end;

procedure take_in(); begin
  if untaken then far.cursor := served; end;
  untaken := false; clear served;
end;

procedure serve(); begin if !untaken then served := far.cursor; untaken := true; end; end;

-- Python has served the call itself, unless it was granted, and then grants the like.
procedure end_call(l: Life); begin
  if granted != l | served = far.cursor then take_in(); end;
  if far.attached = l then granted := l; end;
end;

procedure order(kind: Kind; l: Life; time: Count); begin
  take_in();
  alias e: log[log[0].kind = EMPTY ? 0 : 1] do
    e.kind := kind; e.life := l; e.caller := l; e.time := time;
    e.notes := kind != JOIN & rank[l].has_segment & (kind = GET | rank[l].has_read | FLAW = trust_any_word);
    apply(far.cursor, e);
  end;
end;

-- This life's word will show whether it makes that read.
procedure watch(l: Life; time: Count); begin
  watched.life := l; watched.owner := l; watched.time := time; watched.noted := 0;
end;

procedure close_words(for_attachment: boolean); begin
  watched.noted := noted(); watched.life := 0;
  for l: Life do alias w: words[l] do
    if w.at_near then
      w.at_near := false; w.displaced := for_attachment; w.noted := 0;
      if !(for_attachment & FLAW = attach_keeps_words) then
        w.takes_reads := w.takes_reads & FLAW = close_commits_only;
      end;
    end;
  end; end;
end;

procedure disown_entries(l: Life); begin
  for i: 0..1 do if log[i].caller = l & log[i].kind != JOIN then log[i].caller := 0; end; end;
end;

procedure made_read(l: Life); begin alias r: rank[l] do
  r.next := r.next + 1; r.tells := r.next; r.has_read := true;
  r.is_expected := r.is_expected & FLAW = expects_for_good;
  r.carrier := r.has_segment & !SYNCED ? SAVED : NONE; r.get := NOT_BEGUN; got := most(got, r.next);
  if l = started then returned := most(returned, r.next); stopped_at := r.next; end;
end; end;

procedure note(l: Life); begin
  assert !words[l].displaced "an earlier life's get returns";
  words[l].noted := rank[l].next + 1;
  if FLAW = release_by_word then floor := most(floor, rank[l].next); end;
end;

startstate begin
  clear rank; clear words; clear far; clear near; clear log; clear watched;
  granted := 0; untaken := false; clear served;
  floor := 0; returned := 0; asked := 0; stopped_at := 0; got := 0; started := 0;
  rank[1].phase := DETACHED; lives := 1; failovers := FAILOVERS; retries := RETRIES;
  calm := false; finished := false;
end;

ruleset l: Life do alias r: rank[l]; w: words[l] do

--------------------------------------------------------------------------------- Attaching

  -- After a failover, or when a connection breaks. A get that was cleared may go on through it.
  rule "the rank attaches" r.phase = DETACHED | (r.phase = ATTACHED & retries > 0) ==> begin
    if r.phase = ATTACHED then retries := retries - 1; end;
    disown_entries(l);
    r.phase := ATTACHING; r.has_segment := false; r.carrier := NONE; r.is_expected := false;
    if !(r.get = CLEARED & FLAW = note_in_new_word) then r.get := NOT_BEGUN; end;
  end;

  rule "far hears the attachment" r.phase = ATTACHING & !r.far_heard ==> begin
    if l < far.attached | l < far.joined then clear r; return; end;
    if FLAW != grant_outlives_life then granted := 0; end;
    untaken := untaken & FLAW != attach_drops_calls; take_in();
    far.attached := l; r.far_heard := true;
  end;

  rule "near hears the attachment" r.phase = ATTACHING & !r.near_heard ==> begin
    if l < near.attached | l < near.joined then clear r; return; end;
    close_words(true);
    clear w; w.takes_reads := true; w.at_near := true;
    near.attached := l; r.near_heard := true;
  end;

  ruleset beside_near: boolean do
    rule "the rank is attached" r.phase = ATTACHING & r.far_heard & r.near_heard & log[1].kind = EMPTY
    ==> begin
      r.far_heard := false; r.near_heard := false; r.has_segment := beside_near;
      if !beside_near then r.get := NOT_BEGUN; end;
      if r.started then r.phase := ATTACHED;
      elsif l < far.attached then clear r;
      else
        -- Far waits until the time is up for any get that an earlier epoch has expected.
        for o: Life do
          if !words[o].at_near & FLAW != join_at_once then rank[o].is_expected := false; end;
        end;
        far.joined := l; r.phase := JOINING; order(JOIN, l, FLAW = join_lacks_kept ? 0 : far.cursor.kept);
      end;
    end;
  end;

-------------------------------------------------------------------------------- The cursor

  rule "far takes the cursor" may_call(l) & r.carrier = NONE & r.tells > 0 & r.get = NOT_BEGUN
  ==> begin order(READ_DONE, l, r.tells); r.carrier := IN_LOG; end;

  rule "far hears of a note" !SYNCED & r.phase = ATTACHED & far.attached = l & r.carrier = SAVED
  ==> begin serve(); pass(served, r.tells, false); end_call(l); end;

------------------------------------------------------------------------------------- A get

  rule "a get finds its cursor saved, and far confirms its life"
    r.has_read & r.get = NOT_BEGUN & r.next < READS & r.has_segment
    & (r.carrier = SAVED | FLAW = no_wait_for_cursor)
    & ((r.phase = ATTACHED & (far.attached = l | granted = l)) | FLAW = far_unasked)
  ==> begin
    r.get := CLEARED; r.too_late := l < started; serve();
    if FLAW != confirms_no_offer then offer(served, r.next + 1, l); end;
    if !SYNCED & l = started then asked := most(asked, r.next); end;
    if !SYNCED & r.next > served.kept & FLAW != confirms_no_cursor then ask(served, r.next); end;
    end_call(l);
  end;

  -- The put's answer shows that far has this.
  rule "a put tells far to expect the next read"
    !SYNCED & r.has_read & r.get = NOT_BEGUN & r.next < READS & r.has_segment & r.carrier = SAVED
    & r.phase = ATTACHED & (far.attached = l | granted = l)
  ==> begin
    r.is_expected := true; serve();
    if FLAW != expects_no_cursor then pass(served, r.next, FLAW != expects_no_advance); end;
    if FLAW != expects_no_offer then offer(served, r.next + 1, l); end;
    end_call(l);
  end;

  -- It may not know that the shard has failed over.
  rule "a get that far expects begins" r.is_expected & r.get = NOT_BEGUN & r.next < READS & r.has_segment
  ==> begin
    r.get := CLEARED; r.too_late := l < started;
    if l = started then asked := most(asked, r.next); end;
  end;

  rule "a poll times out, and the next begins" r.get = CLEARED | r.get = RECORDED ==> begin
    if FLAW = poll_keeps_answer then r.too_late := l < started; else r.get := NOT_BEGUN; end;
  end;

  rule "far logs a get"
    r.get = NOT_BEGUN & r.next < READS
    & (may_call(l) | (FLAW = get_unfenced & r.phase = ATTACHED & log[1].kind = EMPTY))
  ==> begin
    order(GET, l, r.next); r.get := FLAW = get_before_okay ? RECORDED : ASKED;
    if l = started then asked := most(asked, r.next); end;
  end;

  rule "a get returns by its word"
    r.get = CLEARED & r.has_segment & (w.takes_reads | FLAW = get_ignores_word)
  ==> begin
    assert !r.too_late "an earlier life's get returns";
    note(l); made_read(l);
  end;

  rule "a logged get returns"
    r.get = RECORDED | (FLAW = wordless_unlogged & r.phase = ATTACHED & !r.has_segment & r.next < READS)
  ==> begin
    if r.has_segment & w.takes_reads then note(l); end;
    if r.has_segment & !w.takes_reads & FLAW != returns_unnoted then r.get := NOT_BEGUN; else made_read(l); end;
  end;
end; end;

-------------------------------------------------------------------------------------- Near

rule "near takes in a note" !SYNCED & noted() > near.cursor.kept + 1
==> begin ask(near.cursor, noted() - 1); floor := most(floor, near.cursor.kept); end;

-- A new life trusts next_time, or knows where it was, or had not yet used its last frame.
ruleset start: enum {TRUSTS, KNOWS, REPEATS} do
  rule "near applies an entry" log[0].kind != EMPTY & (start != TRUSTS -> log[0].kind = JOIN)
  ==> var e: Entry; heard: boolean; told, last: Count; known: Cursor; begin
    e := log[0]; log[0] := log[1]; clear log[1];
    heard := e.caller > 0 & e.caller = near.attached;
    if heard & e.notes then watch(e.caller, e.time); elsif heard & e.kind = GET then clear watched; end;
    apply(near.cursor, e);
    floor := most(floor, near.cursor.kept);
    if e.kind = JOIN then near.joined := e.caller; end;
    if !heard then return; end;
    alias r: rank[e.caller]; c: near.cursor do
      if e.kind = GET & r.get = ASKED then r.get := RECORDED;
      elsif e.kind = READ_DONE & r.carrier = IN_LOG & r.tells = e.time then r.carrier := SAVED;
      elsif e.kind = JOIN & r.phase = JOINING then
        told := most(c.unread, noted()); last := most(c.reach, told);
        if c.advance > 0 & FLAW != no_advance & watched.time != c.advance then
          last := most(last, c.advance + 1);
        end;
        assert told <= returned "next_time skips a read";
        assert told + 1 >= returned "next_time repeats more than one read";
        assert most(c.kept, before(told)) >= far.cursor.kept | e.caller < far.attached
          "a new life is offered a read that far has let go";
        assert last >= stopped_at "a life that knows its next read is refused";
        if watched.owner > 0 & FLAW != join_forgets_offer then offer(c, noted(), watched.owner); end;
        known := c; heed_word(known);
        assert known.offered >= got "a read is repeated without its mark";
        if FLAW != passes_any_get & last > most(told, known.offered) then last := most(told, known.offered); end;
        assert last >= stopped_at "a life that knows its next read is refused, as never offered";
        assert last <= got | e.caller != 2 | watched.owner != 1 | failovers < FAILOVERS
          "a first get may skip a read that the last life's word shows was not made";
        r.next := start = TRUSTS ? told : (start = KNOWS ? most(stopped_at, asked) : most(before(returned), asked));
        if !CHECKPOINTS then
          if FLAW != passes_next_time then last := told; end;
          assert last <= returned "a first get may skip a read that never returned";
          if r.next > last then r.next := last; end;
        end;
        r.phase := ATTACHED; r.started := true; r.tells := told; started := e.caller;
      end;
    end;
  end;
end;

ruleset from_near: boolean do
  rule "the shard fails over" failovers > 0 ==> begin
    failovers := failovers - 1;
    granted := 0; untaken := untaken & FLAW != seal_drops_calls; take_in();
    if from_near then
      close_words(false);
      if FLAW != seal_drops_note then pass(near.cursor, noted(), false); end;
      assert near.cursor.unread >= noted() "a failover forgets a read that near has seen";
      heed_word(near.cursor); far := near;
    else   -- The old near may be only frozen, with its words open.
      near := far;
      for l: Life do words[l].at_near := false; end;
    end;
    clear log; clear watched; far.attached := 0; near.attached := 0;
    for l: Life do alias r: rank[l] do
      if r.phase != GONE then r.phase := DETACHED; r.far_heard := false; r.near_heard := false; end;
    end; end;
  end;
end;

rule "a new life starts" !calm & lives < LIVES ==>
begin lives := lives + 1; rank[lives].phase := DETACHED; end;

invariant "what a life needs is kept" rank[lives].started -> floor <= rank[lives].next;

-- Progress, as in put.m.
rule "the faults end" !calm ==> begin
  calm := true; failovers := 0; retries := 0;
  for l: Life do if l < lives then clear rank[l]; end; end;
end;
rule "the run is over" calm & rank[lives].next = READS ==> begin finished := !finished; end;

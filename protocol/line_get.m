-- A get by a line: its confirmation names the read, and a native thread of far answers from the grant.
-- Near learns the cursor from a word of the rank's. The story ends where a second life is told to begin.

type Flaw: enum { none, word_before_answer, seal_ignores_table, join_ignores_table, join_keeps_grant,
                  confirmation_names_no_read };

const
  FLAW: none; READS: 4;

type
  Read: 0..READS;
  Place: record
    unread: Read;
    offered: Read;                 -- the reads before this may have been made
  end;

var
  next: Read;                      -- the gets before it have returned
  call: enum { idle, asking, confirmed, noted };
  began_late: boolean;             -- after its successor had joined
  granted: boolean;
  table, far: Place;               -- in far's threads, and in its Python
  cursor_word, note_word: Read;
  near: Read;                      -- the cursor that near has taken in. Release follows it
  closed, far_sealed, joined: boolean;
  done: boolean;

procedure begin_life(at: Place); begin
  assert at.unread >= near "the read that a new life begins at is kept";
  assert at.unread <= next "next_time skips no read";
  joined := true; far := at;
end;

startstate begin
  next := 0; call := idle; began_late := false; granted := true; clear table; clear far;
  cursor_word := 0; note_word := 0; near := 0; closed := false; far_sealed := false; joined := false;
  done := false;
end;

rule "a get begins" call = idle & next < READS ==> begin
  call := asking; began_late := joined;
  if FLAW = word_before_answer then cursor_word := next; end;
end;

rule "far's thread confirms it" call = asking & granted ==> begin
  assert !began_late "an earlier life makes no get";
  table.unread := next; table.offered := FLAW = confirmation_names_no_read ? next : next + 1;
  call := confirmed;
end;

rule "the rank writes its cursor, and notes the read" call = confirmed & !closed ==>
begin cursor_word := next; note_word := next + 1; call := noted; end;

rule "the get returns" call = noted ==> begin next := next + 1; call := idle; end;

rule "near takes in the cursor" !closed ==> begin near := cursor_word; end;

rule "far's Python takes in the table" !far_sealed & !joined ==> begin far := table; end;

rule "far seals" !far_sealed & !joined ==> begin
  far_sealed := true; granted := false;
  if FLAW != seal_ignores_table then far := table; end;
end;

rule "a second life joins, and near has yet to hear" !far_sealed & !joined ==> begin
  granted := FLAW = join_keeps_grant;
  if FLAW != join_ignores_table then far := table; end;
  begin_life(far);
end;

rule "it joins an epoch whose source is far" far_sealed & !joined ==> begin begin_life(far); end;

rule "it joins an epoch whose source is near" !joined ==> begin
  closed := true; near := cursor_word;
  far.unread := near; far.offered := note_word;
  granted := false;  -- A far that is cut off may confirm, but no get passes the closed word.
  begin_life(far);
end;

invariant "a read that comes twice is marked" joined -> next <= far.offered;
invariant "a read is kept for the new life" joined -> near <= far.unread;

rule "the story is over" joined ==> begin done := !done; end;

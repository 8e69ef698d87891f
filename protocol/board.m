-- One line of a board, the inbox's buffers, and a rank that builds frames from them.
-- Each rule loads or stores one word, so near may act between any two of the rank's loads.
-- A rank may always turn to its holders instead, so there is no progress to check.

type Flaw: enum {
  none, no_second_look, tags_repeat, no_time_check, ready_before_place, free_before_take_down,
  free_board_first, keep_board, ahead_ignores_word, near_ignores_pin, pin_after_look };

const FLAW: none; READS: 3; POSTINGS: 4; BUFFERS: 2; ASK: 0; PENDING: 1; READY: 2;

type
  Time: 0..READS;  Read: 1..READS;  Buffer: 1..BUFFERS;  State: ASK..READY;
  Tag: record serial: 0..3 * POSTINGS; state: State; end;

var
  line: record time: Time; tag: Tag; place: 0..BUFFERS; end;   -- shared
  bytes: array [Buffer] of Time;         -- the read whose bundle is there, or 0 for anything else
  word_open: boolean;
  pin: Time;                             -- the read that the rank builds straight into `out`
  spared: array [Buffer] of Time;        -- near keeps it while that read is pinned
  phase: enum {DOWN, TIMED, POSTED, ENTERED, TAGGED, BOARD_FREED};   -- near's
  holds: array [Buffer] of boolean;  postings: 0..POSTINGS;  serial: 0..3 * POSTINGS;
  rank: record
    step: enum {TAG, TIME, PLACE, FIRST_HALF, SECOND_HALF, LOOK_AGAIN, NOTE, PINNED, LOOKED, CERTAIN};
    next: Read;  tag: Tag;  place: 0..BUFFERS;  sound, has_board: boolean;
  end;
  idle: boolean;

procedure tag(state: State); begin
  if FLAW != tags_repeat then serial := serial + 1; end;
  line.tag.serial := serial; line.tag.state := state;
end;

procedure begin_again(); begin rank.step := TAG; clear rank.tag; rank.place := 0; rank.sound := true; end;

startstate begin
  clear line; clear bytes; clear holds; pin := 0; clear spared; word_open := true; phase := DOWN; postings := 0; serial := 0;
  rank.next := 1; rank.has_board := true; begin_again(); idle := false;
end;

-------------------------------------------------------------------------------------- Near

ruleset t: Read do   -- The window may also move back, for a life that starts from a checkpoint.
  rule "near writes a line's time" phase = DOWN & postings < POSTINGS ==>
  begin postings := postings + 1; line.time := t; phase := TIMED; end;
end;
rule "near tags it pending" phase = TIMED ==> begin tag(PENDING); phase := POSTED; end;

ruleset b: Buffer do
  ruleset t: Time do
    rule "a bundle lands" !holds[b] ==> begin bytes[b] := t; holds[b] := true; end;
  end;

  rule "near enters the bundle's place" phase = POSTED & holds[b] & bytes[b] = line.time ==>
  begin line.place := b; phase := ENTERED; end;

  rule "near frees a bundle"
    holds[b] & (pin = 0 | spared[b] != pin | FLAW = near_ignores_pin)
    & (line.place != b | (phase != ENTERED & phase != TAGGED) | FLAW = free_before_take_down)
  ==> begin holds[b] := false; bytes[b] := 0; spared[b] := 0; end;
end;

rule "near tags the line ready" phase = ENTERED | (phase = POSTED & FLAW = ready_before_place) ==>
begin tag(READY); phase := TAGGED; end;

rule "near takes the line down" phase = POSTED | phase = ENTERED | phase = TAGGED ==>
begin
  tag(ASK);
  if phase != POSTED & pin = line.time & line.place > 0 then spared[line.place] := pin; end;
  phase := DOWN;
end;

-- At a seal, or when the input is detached.
rule "near closes the input's word" word_open & phase != BOARD_FREED ==> begin word_open := false; end;
rule "near frees the board" phase = DOWN & (!word_open | FLAW = free_board_first) ==>
begin phase := BOARD_FREED; end;

ruleset t: Read; b: Buffer do
  rule "the board's memory is used again" phase = BOARD_FREED ==>
  begin line.time := t; line.place := b; line.tag.serial := 0; line.tag.state := READY; end;
end;

---------------------------------------------------------------------------------- The rank

rule "the rank loads the tag" rank.step = TAG & rank.has_board & line.tag.state = READY ==>
begin rank.tag := line.tag; rank.step := TIME; end;

rule "the rank loads the time" rank.step = TIME ==> begin
  if line.time = rank.next | FLAW = no_time_check then rank.step := PLACE; else begin_again(); end;
end;

rule "the rank loads the place" rank.step = PLACE ==> begin
  rank.place := line.place; rank.step := FIRST_HALF;
  if rank.place = 0 then begin_again(); end;
end;

rule "the rank reads half of the bundle" rank.step = FIRST_HALF | rank.step = SECOND_HALF ==> begin
  rank.sound := rank.sound & bytes[rank.place] = rank.next;
  rank.step := rank.step = FIRST_HALF ? SECOND_HALF : LOOK_AGAIN;
end;

rule "the rank loads the tag again" rank.step = LOOK_AGAIN ==> begin
  if line.tag = rank.tag | FLAW = no_second_look then rank.step := NOTE; else begin_again(); end;
end;

rule "the rank notes the read" rank.step = NOTE ==> begin
  if word_open then
    assert rank.sound "a frame has another read's bytes";
    if rank.next < READS then rank.next := rank.next + 1; end;
  end;
  begin_again();
end;

rule "the rank pins the read" rank.step = FIRST_HALF ==>
begin rank.step := PINNED; if FLAW != pin_after_look then pin := rank.next; end; end;

rule "it loads the tag again" rank.step = PINNED ==> begin
  if line.tag = rank.tag then rank.step := LOOKED; else pin := 0; begin_again(); end;
end;

rule "it notes the pinned read" rank.step = LOOKED ==> begin
  if word_open then pin := rank.next; rank.step := CERTAIN; else pin := 0; begin_again(); end;
end;

rule "it builds the frame in the model's arrays" rank.step = CERTAIN ==> begin
  assert bytes[rank.place] = rank.next "a frame has another read's bytes";
  if rank.next < READS then rank.next := rank.next + 1; end;
  pin := 0; begin_again();
end;

-- Its get may come in a later attachment, whose word is open.
rule "the rank keeps a frame that it has built ahead" rank.step = NOTE ==> begin
  if word_open | FLAW = ahead_ignores_word then
    assert rank.sound "a frame that is kept has another read's bytes";
  end;
  begin_again();
end;

rule "the rank attaches anew" rank.step = TAG & !word_open & phase = BOARD_FREED ==>
begin word_open := true; rank.has_board := FLAW = keep_board; end;

rule "the rank turns to its holders" true ==> begin idle := !idle; end;

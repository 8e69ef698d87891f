-- A producer rank that has closed may join again, while a get in another shard is about to raise
-- EndOfStream. Messages are late, and in any order. detach.m has a reader's close.

type Flaw: enum { none, unasked, any_answer, deposed_answers, not_asked_again };

const FLAW: none; QUESTIONS: 3; FAILOVERS: 2;

type
  Epoch: 0..FAILOVERS;  Question: 0..QUESTIONS;
  Stage: enum {UNSENT, AT_NEAR, VOUCHED, SAYS_CLOSED, SAYS_OPEN};

var
  epoch, followed: Epoch;              -- the rank's shard's, and the one that the caller's shard knows
  closed: array [Epoch] of boolean;    -- as each epoch's near has it. A deposed one lives on
  stage: array [Question] of array [Epoch] of Stage;
  asked, needed, answered: Question;
  heard_closed: boolean;
  call: enum {IDLE, WAITING, OVER};
  too_late: boolean;                   -- the referee: the call began after the join had returned
  finished: boolean;

procedure ask(); begin stage[asked][followed] := AT_NEAR; end;

startstate begin
  epoch := 0; followed := 0; clear stage; asked := 0; needed := 0; answered := 0;
  for e: Epoch do closed[e] := true; end;
  heard_closed := true; call := IDLE; too_late := false; finished := false;
end;

rule "the rank joins again" closed[epoch] ==> begin closed[epoch] := false; end;

rule "its shard fails over" epoch < FAILOVERS ==>
begin closed[epoch + 1] := closed[epoch]; epoch := epoch + 1; end;

rule "the caller's shard hears of that" followed < epoch ==> begin
  followed := epoch;
  if call = WAITING & FLAW != not_asked_again then ask(); end;
end;

rule "a call begins" call = IDLE & asked < QUESTIONS ==> begin
  call := WAITING; too_late := !closed[epoch]; asked := asked + 1; ask();
  needed := FLAW = unasked ? 0 : (FLAW = any_answer ? 1 : asked);
end;

rule "it is given up" call = WAITING & asked < QUESTIONS ==> begin call := IDLE; end;

ruleset q: Question; e: Epoch do alias s: stage[q][e] do
  rule "far says that the epoch goes on" s = AT_NEAR & (e = epoch | FLAW = deposed_answers) ==>
  begin s := VOUCHED; end;

  rule "near answers" s = VOUCHED ==> begin s := closed[e] ? SAYS_CLOSED : SAYS_OPEN; end;

  rule "the answer arrives" s = SAYS_CLOSED | s = SAYS_OPEN ==> begin
    if q >= answered then answered := q; heard_closed := s = SAYS_CLOSED; end;
    s := UNSENT;
  end;
end; end;

rule "the call is decided" call = WAITING & answered >= needed ==> begin
  assert !(heard_closed & too_late) "a call acts on the close of an earlier life";
  call := OVER;
end;

rule "the run is over" call = OVER ==> begin finished := !finished; end;

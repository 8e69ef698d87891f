-- Digests that the holders write before far has judged their puts. put.m has the pieces' own safety,
-- and trace.m the disks that fail. Each attachment puts other bytes, and an earlier one may run on.
-- Holder 0 is near, and holder 1 is far. All is in one epoch, and the power may fail in any state.

type Flaw: enum { none, skip_near_digest, skip_far_digest, log_before_digest, offer_uninvited,
                  either_disk_prevails, file_lacks_offers, file_lacks_landing };

const
  FLAW: none; STEPS: 3; ATTACHMENTS: 2;
  JUDGED: ATTACHMENTS + 1;

type
  Step: 0..STEPS - 1;
  Attachment: 1..ATTACHMENTS;
  Bytes: 0..ATTACHMENTS;           -- 0 is none
  Holder: 0..1;
  Pieces: array [Step] of Bytes;
  Entry: record bytes: Bytes; precedence: 0..JUDGED; end;

var
  attached: array [Holder] of Attachment;   -- the last that each has heard of
  next: array [Attachment] of 0..STEPS;
  call: array [Attachment] of enum { unborn, idle, sent, landing, stands, late, answered, refused };
  invited: array [Attachment] of boolean;
  offered: array [Attachment] of array [Holder] of enum { no, waiting, being_written, written };
  has: array [Holder] of Pieces;
  noted, in_log: Pieces;           -- far's gate sees to these digests, and then passes these pieces on
  disk: array [Holder] of array [Step] of Entry;
  lags: array [Holder] of boolean;
  done: boolean;

procedure write(h: Holder; s: Step; b: Attachment; precedence: 1..JUDGED); begin
  if precedence >= disk[h][s].precedence then disk[h][s].bytes := b; disk[h][s].precedence := precedence; end;
end;

function traced(s: Step): boolean; begin
  return forall h: Holder do lags[h] | disk[h][s].precedence = JUDGED end;
end;

function merged(s: Step): Bytes; begin
  if disk[0][s].precedence > (FLAW = either_disk_prevails ? 0 : disk[1][s].precedence)
  then return disk[0][s].bytes; else return disk[1][s].bytes; end;
end;

procedure finish(a: Attachment; invites: boolean); begin
  next[a] := next[a] + 1; call[a] := idle; invited[a] := invites; clear offered[a];
end;

startstate begin
  clear attached; clear next; clear call; clear invited; clear offered; clear has; clear noted;
  clear in_log; clear disk; clear lags;
  call[1] := idle; done := false;
end;

ruleset a: Attachment do
  rule "the rank sends far a piece, and offers near its digest if it is invited"
    call[a] = idle & next[a] < STEPS & attached[0] >= a & attached[1] >= a ==>
  begin
    call[a] := sent;
    if invited[a] | FLAW = offer_uninvited then offered[a][0] := waiting; end;
  end;

  rule "far has the header" call[a] = sent ==> begin
    call[a] := landing;
    if attached[1] = a & offered[a][0] != no & has[1][next[a]] = 0 then offered[a][1] := waiting; end;
  end;

  rule "the piece has landed" call[a] = landing ==> begin
    if attached[1] != a then call[a] := refused;
    elsif has[1][next[a]] != 0 then finish(a, false);   -- A replay goes by the log.
    else has[1][next[a]] := a; call[a] := stands;
    end;
  end;

  ruleset h: Holder do
    rule "a writer takes the digest" offered[a][h] = waiting & (h = 1 | attached[0] = a) ==>
    begin offered[a][h] := being_written; end;

    rule "its disk has it" offered[a][h] = being_written ==>
    begin offered[a][h] := written; write(h, next[a], a, a); end;
  end;

  rule "both have answered"
    call[a] = stands & offered[a][0] != no & (offered[a][0] = written | FLAW = skip_near_digest)
    & (offered[a][1] = written | FLAW = skip_far_digest)
  ==> begin call[a] := answered; end;

  rule "far's gate takes a put that was not offered, or is late" call[a] = stands & attached[1] = a ==>
  begin noted[next[a]] := a; call[a] := late; end;

  rule "the gate answers" call[a] = late & traced(next[a]) ==> begin call[a] := answered; end;

  rule "the rank commits" call[a] = answered & attached[0] = a ==>
  begin has[0][next[a]] := a; finish(a, !lags[0] & !lags[1]); end;

  rule "the rank attaches anew" a > 1 & call[a] = unborn & call[a - 1] != unborn ==>
  begin call[a] := idle; next[a] := next[a - 1]; end;

  rule "near hears of it" call[a] != unborn & attached[0] < a ==> begin attached[0] := a; end;

  rule "far hears of it, and logs what it had pinned" call[a] != unborn & attached[1] < a ==> begin
    attached[1] := a;
    for s: Step do
      if s >= next[a] & has[1][s] != 0 & (s = STEPS - 1 | has[1][s + 1] = 0)
      then noted[s] := has[1][s]; in_log[s] := has[1][s]; end;
    end;
  end;
end;

ruleset h: Holder do
  ruleset s: Step do
    rule "a disk has what the gate has noted" noted[s] != 0 ==> begin write(h, s, noted[s], JUDGED); end;
  end;

  rule "far does without a disk" !lags[0] & !lags[1] ==> begin lags[h] := true; end;

  rule "a holder begins a new file" begin
    for s: Step do
      if has[h][s] != 0 then write(h, s, has[h][s], JUDGED);
      elsif disk[h][s].precedence < JUDGED & (h = 1 | FLAW = file_lacks_offers) then clear disk[h][s];
      end;
    end;
    for a: Attachment do
      if h = 1 & call[a] = landing & offered[a][1] = written & FLAW != file_lacks_landing
      then offered[a][1] := waiting; end;
    end;
  end;
end;

ruleset s: Step do
  rule "near applies a logged put" in_log[s] != 0 & (traced(s) | FLAW = log_before_digest) ==>
  begin has[0][s] := in_log[s]; in_log[s] := 0; end;
end;

invariant "each disk that is trusted names the version that was seen"
  forall h: Holder do forall s: Step do has[0][s] != 0 & !lags[h] -> disk[h][s].bytes = has[0][s] end end;

invariant "both disks together name the version that was seen"
  forall s: Step do has[0][s] != 0 -> merged(s) = has[0][s] end;

rule "the story is over" next[ATTACHMENTS] = STEPS ==> begin done := !done; end;

-- A put by a line: a native thread of far matches it against a grant, and Python takes it in later.
-- Both holders write its digest before far has judged it. Each attachment puts other bytes, and an
-- earlier one may run on. Holder 0 is near, and holder 1 is far. The story ends at a seal or a power cut.

type Flaw: enum { none, seal_only_revokes, attach_only_revokes, match_only_header, skip_near_digest,
                  skip_far_digest, log_before_digest, last_record_prevails, offer_ungranted };

const
  FLAW: none; STEPS: 2; ATTACHMENTS: 2;

type
  Step: 0..STEPS - 1;
  Attachment: 1..ATTACHMENTS;
  Bytes: 0..ATTACHMENTS;           -- 0 is none
  Holder: 0..1;
  Pieces: array [Step] of Bytes;

var
  attached: array [Holder] of Attachment;   -- the last that each has heard of. Only near's has an open word
  next: array [Attachment] of 0..STEPS;
  call: array [Attachment] of enum { unborn, idle, sent, landing, stands, answered, refused };
  offered: array [Attachment] of array [Holder] of enum { no, waiting, being_written, written };
  first_granted: array [Attachment] of 0..STEPS;   -- as far has told the rank
  granted: Bytes;  granted_step: 0..STEPS;
  landed: Pieces;                  -- that Python has yet to take in
  has: array [Holder] of Pieces;
  in_log, returned: Pieces;
  -- What each disk's records say of a step: the last written, that of the latest attachment, the logged.
  last, latest, logged: array [Holder] of Pieces;
  sealed: array [Holder] of boolean;
  done: boolean;

procedure drain(); begin
  for s: Step do if has[1][s] = 0 then has[1][s] := landed[s]; end; landed[s] := 0; end;
end;

function far_next(): 0..STEPS; begin
  for s: Step do if has[1][s] = 0 then return s; end; end;
  return STEPS;
end;

function traced(h: Holder; s: Step): Bytes; begin
  if FLAW = offer_ungranted & logged[h][s] != 0 then return logged[h][s]; end;
  return FLAW = last_record_prevails ? last[h][s] : latest[h][s];
end;

procedure write(h: Holder; s: Step; b: Attachment); begin
  last[h][s] := b;
  if b > latest[h][s] then latest[h][s] := b; end;
end;

startstate begin
  clear attached; clear next; clear call; clear offered; clear landed; clear has; clear in_log;
  clear returned; clear last; clear latest; clear logged; clear sealed;
  for a: Attachment do first_granted[a] := a = 1 ? 0 : STEPS; end;
  call[1] := idle; granted := 1; granted_step := 0; done := false;
end;

ruleset a: Attachment do
  rule "the rank offers near the digest, and sends far the piece"
    call[a] = idle & next[a] < STEPS & (next[a] >= first_granted[a] | FLAW = offer_ungranted) ==>
  begin call[a] := sent; offered[a][0] := waiting; offered[a][1] := no; end;

  rule "far's thread matches the header" call[a] = sent ==> begin
    if granted = a & granted_step = next[a]
    then call[a] := landing; offered[a][1] := waiting; else call[a] := refused; end;
  end;

  rule "the piece has landed" call[a] = landing ==> begin
    if granted = a | FLAW = match_only_header
    then call[a] := stands; landed[next[a]] := a; granted_step := next[a] + 1;
    else call[a] := refused; end;
  end;

  ruleset h: Holder do
    rule "a writer takes the digest" offered[a][h] = waiting & (h = 1 | attached[0] = a) ==>
    begin offered[a][h] := being_written; end;

    rule "its disk has it" offered[a][h] = being_written & next[a] < STEPS ==>
    begin offered[a][h] := written; write(h, next[a], a); end;
  end;

  rule "far's thread answers" call[a] = stands & (offered[a][1] = written | FLAW = skip_far_digest) ==>
  begin call[a] := answered; end;

  rule "the rank commits"
    call[a] = answered & attached[0] = a & !sealed[0] & (offered[a][0] = written | FLAW = skip_near_digest) ==>
  begin
    if has[0][next[a]] = 0 then has[0][next[a]] := a; end;
    returned[next[a]] := a; next[a] := next[a] + 1; call[a] := idle;
  end;

  rule "the rank attaches anew" a > 1 & call[a] = unborn & call[a - 1] != unborn ==>
  begin call[a] := idle; next[a] := next[a - 1]; end;

  rule "near hears of it" call[a] != unborn & attached[0] < a ==> begin attached[0] := a; end;

  rule "far hears of it, and logs what it had pinned" call[a] != unborn & attached[1] < a & !sealed[1] ==>
  begin
    if FLAW != attach_only_revokes then drain(); end;
    attached[1] := a; granted := a; granted_step := far_next(); first_granted[a] := granted_step;
    if granted_step > 0 then in_log[granted_step - 1] := has[1][granted_step - 1]; end;
  end;
end;

ruleset s: Step do
  ruleset h: Holder do
    rule "a disk has a logged put's digest" in_log[s] != 0 & logged[h][s] = 0 ==>
    begin logged[h][s] := in_log[s]; write(h, s, in_log[s]); end;
  end;

  rule "near applies a logged put"
    in_log[s] != 0 & !sealed[0] & ((logged[0][s] != 0 & logged[1][s] != 0) | FLAW = log_before_digest) ==>
  begin if has[0][s] = 0 then has[0][s] := in_log[s]; end; in_log[s] := 0; end;
end;

rule "far's Python takes in what has landed" !sealed[1] ==> begin drain(); end;

rule "near seals" begin sealed[0] := true; end;

rule "far seals" !sealed[1] ==> begin
  sealed[1] := true; granted := 0;
  if FLAW != seal_only_revokes then drain(); end;
end;

invariant "no put that returned is lost"
  forall h: Holder do forall s: Step do sealed[h] & returned[s] != 0 -> has[h][s] = returned[s] end end;

invariant "no step has two versions on the holders"
  forall s: Step do has[0][s] != 0 & has[1][s] != 0 -> has[0][s] = has[1][s] end;

invariant "each disk names the version that was seen"
  forall h: Holder do forall s: Step do has[0][s] != 0 -> traced(h, s) = has[0][s] end end;

rule "the story is over" sealed[0] & sealed[1] ==> begin done := !done; end;

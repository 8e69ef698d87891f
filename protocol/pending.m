-- A producer rank that no model holds back, in a run that rewinds by itself. Its holders keep a copy
-- for each time that may become a cut. Each holder hears of cuts in its own time.

type Flaw: enum { none, drops_oldest, holds_nobody, joins_after_the_end };

const FLAW: none; CUTS: 6; MOST: 3;

type Cut: 0..CUTS; Holder: 0..1;   -- near, and far

var
  next, cut: Cut;                  -- the producer's last copy, and the model's last checkpoint
  closed, ended: boolean;          -- the model, and the coordinator's record of that
  holder: array [Holder] of record copy: array [Cut] of boolean; ended: boolean; end;
  done: boolean;

function copies(h: Holder): 0..CUTS + 1; var n: 0..CUTS + 1; begin
  n := 0;
  for c: Cut do if holder[h].copy[c] then n := n + 1; end; end;
  return n;
end;
function is_held(): boolean; begin
  return copies(0) >= MOST & !holder[0].ended & FLAW != drops_oldest & FLAW != holds_nobody;
end;

startstate begin next := 0; cut := 0; closed := false; ended := false; clear holder; done := false; end;

rule "the producer passes a cut" next < CUTS & !is_held() ==> begin
  next := next + 1;
  assert holder[0].ended | copies(0) < MOST | FLAW = drops_oldest "storage is bounded";
  for h: Holder do
    holder[h].copy[next] := !(holder[h].ended & copies(h) >= MOST);
    if FLAW = drops_oldest & next > MOST then holder[h].copy[next - MOST] := false; end;
  end;
end;

rule "the model completes a cut" !closed & cut < next ==> begin cut := cut + 1; end;

rule "it closes" !closed ==> begin closed := true; end;

rule "a survey finds the put waiting for it" closed & is_held() ==> begin ended := true; end;

ruleset h: Holder do
  rule "a holder hears the coordinator" begin
    holder[h].ended := ended;
    for c: Cut do if c < cut then holder[h].copy[c] := false; end; end;
  end;

  rule "the next job begins from this holder's state, with no rewind"
    closed & (!ended | FLAW = joins_after_the_end)
  ==> begin closed := false; ended := false; holder[h].ended := false; holder[1 - h] := holder[h]; end;

  rule "the run is rewound, from this holder's state" begin
    assert cut = 0 | holder[h].copy[cut] "a step that is needed is lost";
    for c: Cut do if c != cut then holder[h].copy[c] := false; end; end;
    holder[h].ended := false; holder[1 - h] := holder[h];
    next := cut; closed := false; ended := false;
  end;
end;

rule "the story is over" next = CUTS ==> begin done := !done; end;

-- A producer's pieces that wait to be added to a time mean, on its two holders, and its credit.
-- Only the last of far's reports counts, since they go in order by the log's connection.

type Flaw: enum { none, no_report, no_all_clear, report_lost, near_unheeded, report_overtaken };

const
  FLAW: none; STEPS: 10; BATCH: 2; FAILOVERS: 1;
  UNFOLDED: 2 * BATCH;
  CAUGHT_UP: STEPS + 1;

type Count: 0..CAUGHT_UP;

var
  produced, near_folded, far_folded: Count;
  said, heard: Count;              -- the oldest piece that waits at far, as each holder has it
  on_its_way: boolean;
  failovers: 0..FAILOVERS;  finished: boolean;

procedure report(); var oldest: Count; begin
  oldest := produced - far_folded > BATCH ? far_folded : CAUGHT_UP;
  if oldest != said & FLAW != no_report & !(FLAW = no_all_clear & oldest = CAUGHT_UP) then
    said := oldest; on_its_way := true;
  end;
end;

procedure begin_epoch(); begin said := CAUGHT_UP; heard := CAUGHT_UP; on_its_way := false; report(); end;

startstate begin
  produced := 0; near_folded := 0; far_folded := 0; failovers := FAILOVERS; finished := false;
  begin_epoch();
end;

-- A report is taken to arrive before a whole batch is put after it.
rule "the producer puts"
  produced < STEPS
  & (produced < near_folded + UNFOLDED | FLAW = near_unheeded) & produced < heard + UNFOLDED
  & (!on_its_way | produced < far_folded + UNFOLDED | FLAW = report_overtaken) ==>
begin produced := produced + 1; report(); end;

rule "near folds" near_folded + BATCH <= produced ==> begin near_folded := near_folded + BATCH; end;
rule "far folds" far_folded + BATCH <= produced ==> begin far_folded := far_folded + BATCH; report(); end;
rule "near hears the report" on_its_way ==> begin heard := said; on_its_way := false; end;

rule "a report is lost, and the epoch goes on" FLAW = report_lost & on_its_way & said = CAUGHT_UP ==>
begin on_its_way := false; end;

ruleset from_near: boolean do
  rule "the shard fails over" failovers > 0 ==> begin
    failovers := failovers - 1;
    if from_near then far_folded := near_folded; else near_folded := far_folded; end;
    begin_epoch();
  end;
end;

invariant "storage is bounded on both holders"
  produced <= near_folded + UNFOLDED & produced <= far_folded + UNFOLDED;

rule "the run is over" produced = STEPS ==> begin finished := !finished; end;

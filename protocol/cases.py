"""The configurations that must hold, and for each rule of README.md the variants that must not."""

from typing import NamedTuple

TWO_VERSIONS, LOST, STUCK, MISLED = "two versions", "is lost", "deadlock", "next_time"
ZOMBIE, RELEASED, REFUSED = "earlier life", "is kept", "is refused"
OVERWRITTEN, TORN, OLD_DISK = "other bytes", "another read's bytes", "old disk"


class Case(NamedTuple):
    model: str
    name: str
    settings: str
    breach: str = ""
    """Words of the violation that must be found, or nothing if there must be none."""


def flaw(model: str, name: str, breach: str, settings: str = "") -> Case:
    return Case(model, name, f"FLAW={name} {settings}", breach)


CASES = [
    # The protocol. Each model's own constants stand, unless a case sets them.
    Case("put", "put", "CRASHES=1 SUSPICIONS=1"),
    Case("put", "two_crashes", "CRASHES=2"),
    Case("put", "retries", "CRASHES=1 RETRIES=2"),
    Case("put", "retry_and_move", "SUSPICIONS=1 RETRIES=1"),
    Case("put", "all_features", "MEAN=true GUEST=true CLOSES=true CRASHES=1"),
    Case("put", "three_lives", "STEPS=3 LIVES=3 RETRIES=1"),
    Case("get", "get", "READS=3 LIVES=2 FAILOVERS=2 RETRIES=1"),
    Case("get", "get_three_lives", "READS=2 LIVES=3 FAILOVERS=1 RETRIES=0"),
    Case("credit", "credit", "STEPS=6 MAX_BEHIND=1"),
    Case("credit", "credit_further_behind", "STEPS=8 MAX_BEHIND=3"),
    Case("slots", "slots", "PUTS=6"),
    Case("board", "board", "POSTINGS=4"),
    Case("down", "down", "SYNCED=false"),
    Case("down", "down_synced", "SYNCED=true"),
    Case("folds", "folds", "STEPS=10"),
    Case("mark", "mark", "BAD_DISKS=2"),
    Case("mark", "mark_one_bad_disk", "BAD_DISKS=1 MARKS_LAG=true"),
    Case("roll", "roll", "FLAW=none"),
    Case("close", "close", "QUESTIONS=3"),
    Case("detach", "detach", "GUEST=false"),
    Case("detach", "detach_and_restart", "CHECKPOINTS=true STEPS=2"),
    Case("detach", "guest_returns", "GUEST=true"),
    Case("trace", "trace", "BAD_DISKS=2"),
    Case("take_back", "take_back", "LIVES=3 INTERRUPTS=2"),
    Case("together", "together", "FAULTS=2"),
    Case("together", "together_short_lag", "FAULTS=2 PERIOD=2 LAG=1"),
    Case("together", "together_detach", "FAULTS=1 STEPS=5 PERIOD=2 LAG=1 DETACH=true"),
    # Recovering together
    flaw("together", "detach_outlasts_rewind", LOST, "DETACH=true"),
    flaw("together", "detached_before_the_cut", LOST, "DETACH=true"),
    flaw("together", "no_copy", LOST),
    flaw("together", "release_before_copy", LOST),
    flaw("together", "checkpoint_in_memory", LOST),
    flaw("together", "sync_only_the_cut", LOST),
    flaw("together", "join_past_the_cut", TWO_VERSIONS),
    flaw("together", "join_after_rollback", TWO_VERSIONS),
    flaw("together", "own_checkpoint", "restart file"),
    flaw("together", "stale_cut", "restart file"),
    Case("changeover", "changeover", "HALF_PLANNED=false"),
    Case("changeover", "half_planned", "HALF_PLANNED=true"),
    # Losing both holders
    Case("both_lost", "both_lost", "FAULTS=4"),
    flaw("both_lost", "replace_the_silent", LOST),
    flaw("both_lost", "roll_back_early", LOST),
    flaw("both_lost", "no_fence", LOST),
    flaw("both_lost", "uncompared_replay", TWO_VERSIONS),
    # Rule 1
    flaw("put", "overwrite", TWO_VERSIONS),
    flaw("put", "direct_repeat", TWO_VERSIONS),
    flaw("put", "no_life_fence", MISLED),
    # Rule 2
    flaw("put", "check_then_store", LOST, "SUSPICIONS=1"),
    flaw("put", "no_socket_check", "one copy", "CRASHES=1"),
    # Rule 3
    flaw("put", "show_slot", TWO_VERSIONS, "SEEN_IS_SAVED=false"),
    flaw("put", "show_at_far", TWO_VERSIONS, "SEEN_IS_SAVED=false SUSPICIONS=1"),
    # Rule 4
    flaw("put", "no_catch_up", LOST, "CRASHES=1"),
    flaw("put", "no_pin", LOST, "MEAN=true CRASHES=1"),
    flaw("put", "pin_for_new_life", LOST, "RETRIES=1 CRASHES=1"),
    flaw("put", "abandon_quietly", LOST, "RETRIES=1 CRASHES=1"),
    # Rule 5
    flaw("put", "no_drain", LOST),
    flaw("put", "guest_by_far", LOST, "GUEST=true"),
    flaw("put", "guest_by_near", LOST, "GUEST=true CRASHES=1"),
    flaw("put", "attach_at_once", "after its attach", "GUEST=true"),
    # Rule 6
    flaw("put", "no_far_seal", LOST, "SUSPICIONS=1"),
    flaw("put", "no_close", LOST, "SUSPICIONS=1"),
    flaw("put", "no_seal_drain", LOST, "CRASHES=1 SUSPICIONS=1"),
    flaw("put", "reopen", LOST, "SUSPICIONS=1"),
    Case("get", "seal_forgets_read", "FLAW=seal_drops_note", "forgets a read"),
    # Rule 7
    flaw("put", "merge", LOST, "CRASHES=1 SUSPICIONS=1"),
    flaw("put", "hedge", LOST, "STEPS=1 LIVES=1 CRASHES=1"),
    # Rule 8
    flaw("get", "no_wait_for_cursor", MISLED),
    flaw("get", "get_ignores_word", ZOMBIE),
    flaw("get", "far_unasked", "without its mark"),
    flaw("get", "poll_keeps_answer", ZOMBIE),
    flaw("get", "wordless_unlogged", REFUSED),
    flaw("get", "get_before_okay", REFUSED),
    # Rule 9
    flaw("get", "release_by_word", RELEASED),
    flaw("get", "release_last_read", RELEASED),
    flaw("get", "get_unfenced", RELEASED),
    # Rule 10, and its limit: either the producer waits, or it may get too far ahead.
    flaw("credit", "credit_before_released", "storage"),
    flaw("credit", "credit_by_own_floor", "storage", "STEPS=8 MAX_BEHIND=3"),
    flaw("credit", "release_not_resent", STUCK),
    flaw("credit", "cursor_rides", STUCK),
    flaw("credit", "seal_drops_note", STUCK),
    Case("credit", "forget_note", "LOSES_BOTH=true", STUCK),
    flaw("credit", "credit_by_advance", "max_behind"),
    flaw("folds", "no_report", "storage"),
    flaw("folds", "near_unheeded", "storage"),
    flaw("folds", "report_overtaken", "storage"),
    flaw("folds", "no_all_clear", STUCK),
    flaw("folds", "report_lost", STUCK),
    flaw("close", "unasked", ZOMBIE),
    flaw("close", "any_answer", ZOMBIE),
    flaw("close", "deposed_answers", ZOMBIE),
    flaw("close", "not_asked_again", STUCK),
    flaw("detach", "close_drops", LOST),
    flaw("detach", "detach_lapses", LOST),
    flaw("detach", "detach_at_once", LOST, "CHECKPOINTS=true"),
    flaw("detach", "close_ends_replay", LOST, "CHECKPOINTS=true"),
    flaw("detach", "attach_unheard", LOST, "GUEST=true"),
    flaw("detach", "deposed_cursors", LOST, "GUEST=true"),
    # Rule 11
    flaw("put", "no_attach_drain", LOST, "RETRIES=1"),
    flaw("put", "close_any_word", STUCK, "CLOSES=true"),
    flaw("get", "attach_keeps_words", ZOMBIE),
    flaw("get", "close_commits_only", ZOMBIE),
    # Rule 12
    flaw("get", "no_advance", REFUSED),
    flaw("get", "trust_any_word", REFUSED, "READS=2 LIVES=3 RETRIES=0"),
    flaw("get", "note_in_new_word", REFUSED),
    flaw("take_back", "no_receipt", "max_behind"),
    flaw("take_back", "credit_by_note", "max_behind"),
    flaw("take_back", "dead_rank_heard", "max_behind"),
    flaw("take_back", "seal_keeps_note", "max_behind"),
    flaw("take_back", "successor_silent", "max_behind"),
    flaw("take_back", "interrupt_untold", "max_behind"),
    flaw("take_back", "cursor_is_receipt", "skips a read"),
    flaw("take_back", "note_is_receipt", "skips a read"),
    flaw("take_back", "receipt_unsent", "doubt ends"),
    flaw("take_back", "confirms_no_receipt", "more than one read"),
    flaw("take_back", "successor_unmarks", "without its mark"),
    flaw("get", "confirms_no_offer", "without its mark"),
    flaw("get", "join_forgets_offer", "without its mark", "READS=2 LIVES=3 RETRIES=0"),
    flaw("get", "returns_unnoted", "without its mark", "READS=2 LIVES=3 RETRIES=0"),
    flaw("get", "withdraws_any_offer", "without its mark", "READS=2 LIVES=3 RETRIES=0"),
    # Rule 13
    flaw("slots", "reuse_on_return", OVERWRITTEN),
    flaw("slots", "reuse_abandoned", OVERWRITTEN),
    flaw("slots", "reuse_unanswered", OVERWRITTEN),
    flaw("slots", "free_while_viewed", "never changes"),
    flaw("slots", "count_before_entry", OVERWRITTEN),
    flaw("slots", "no_slot_limit", OVERWRITTEN),
    flaw("slots", "free_on_pin_only", STUCK),
    # Rule 14
    flaw("board", "no_second_look", TORN),
    flaw("board", "stamps_repeat", TORN),
    flaw("board", "no_time_check", TORN),
    flaw("board", "ready_before_place", TORN),
    flaw("board", "free_before_take_down", TORN),
    flaw("board", "free_board_first", TORN),
    flaw("board", "keep_board", TORN),
    flaw("board", "ahead_ignores_word", TORN),
    # Rule 15
    flaw("down", "no_jump", OLD_DISK),
    flaw("down", "jump_by_one", OLD_DISK),
    flaw("down", "jump_before_seal", OLD_DISK),
    flaw("down", "close_at_latest", REFUSED),
    # Rule 16, and its limit
    flaw("mark", "no_mark", LOST),
    flaw("mark", "mark_if_unreadable", LOST),
    flaw("mark", "answer_one_disk", LOST, "BAD_DISKS=1"),
    flaw("mark", "first_disk_back", LOST, "BAD_DISKS=1"),
    flaw("mark", "mark_own_write", "never refused", "BAD_DISKS=1"),
    flaw("mark", "mark_on_receipt", "never refused", "BAD_DISKS=1"),
    Case("mark", "mark_lags", "MARKS_LAG=true", LOST),
    # Rule 17
    flaw("roll", "by_history", "overwrite"),
    flaw("roll", "copy_names_nothing", "overwrite"),
    flaw("roll", "copy_joins_any", "overwrite"),
    flaw("roll", "copy_names_itself", "no stranger"),
    # Rule 18, and its limit
    flaw("trace", "far_alone", TWO_VERSIONS, "BAD_DISKS=1"),
    flaw("trace", "stop_waiting", TWO_VERSIONS, "BAD_DISKS=1"),
    flaw("trace", "keep_failed_log", TWO_VERSIONS),
    flaw("trace", "discard_counts_as_written", "untraced"),
    flaw("trace", "no_log_no_loss", TWO_VERSIONS),
    flaw("trace", "needs_both_logs", "never refused", "BAD_DISKS=1"),
    flaw("trace", "lag_unrecorded", TWO_VERSIONS),
    flaw("trace", "lag_only_told", TWO_VERSIONS),
    flaw("trace", "lag_ends_early", TWO_VERSIONS),
    flaw("trace", "both_lagged_refused", "never refused"),
    # Rule 22
    flaw("changeover", "choose_alone", TWO_VERSIONS),
    flaw("changeover", "first_report", TWO_VERSIONS),
    flaw("changeover", "by_cursor", TWO_VERSIONS),
    flaw("changeover", "choose_each_job", TWO_VERSIONS),
    flaw("changeover", "cells_unheeded", LOST),
    flaw("changeover", "subscribe_late", LOST),
    flaw("changeover", "unplanned_unheard", LOST, "HALF_PLANNED=true"),
    flaw("changeover", "stale_report", "old weights"),
    flaw("changeover", "rewind_unheeded", "old weights"),
    flaw("changeover", "counts_new_puts", "old weights"),
    # Lines, which are checked and not built
    Case("line_put", "line_put", "ATTACHMENTS=2"),
    Case("line_put", "line_put_three", "STEPS=1 ATTACHMENTS=3"),
    Case("line_get", "line_get", "READS=4"),
    flaw("line_put", "seal_only_revokes", LOST),
    flaw("line_put", "attach_only_revokes", "each disk"),
    flaw("line_put", "match_only_header", LOST),
    flaw("line_put", "skip_near_digest", "each disk"),
    flaw("line_put", "skip_far_digest", "each disk"),
    flaw("line_put", "log_before_digest", "each disk"),
    flaw("line_put", "last_record_prevails", "each disk"),
    flaw("line_put", "offer_ungranted", "each disk"),
    flaw("line_get", "word_before_answer", RELEASED),
    flaw("line_get", "seal_ignores_table", "is marked"),
    flaw("line_get", "join_ignores_table", "is marked"),
    flaw("line_get", "join_keeps_grant", ZOMBIE),
    flaw("line_get", "confirmation_names_no_read", "is marked"),
]

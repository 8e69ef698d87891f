"""The supervision policy: from facts and a job's record to its next record, with no I/O."""

/* One run of a program on checked blocks. Nothing here needs the GIL. */

static const char CAPSULE[] = "gridlink.regrid._apply.Program";

typedef struct {
    Arena *arena;
    Program *program;
    Block *blocks, result;
    uint32_t *first; /* the first plane of each of the result's masks */
    Divisors *divisors;
    void *scratch;
    size_t made; /* planes of the result */
    bool blanks; /* missing cells get their NaN as they are made */
} Job;

static bool describe_result(Job *job, uint32_t mask_width) {
    const Program *program = job->program;
    job->result.head = (Head){.planes = program->planes, .rows = program->rows,
                              .steps = program->steps, .mask_width = mask_width};
    if (!(job->result.planes = borrow(job->arena, program->planes * sizeof(Plane))) ||
        !(job->scratch = borrow(job->arena, scratch_size(program))))
        return false;
    for (size_t p = 0; p < program->planes; p++)
        job->result.planes[p] = (Plane){.width = program->picks[p].width_out};
    return true;
}

/* For a job whose `blocks` are open. */
static bool prepare_job(Job *job) {
    const Program *program = job->program;
    size_t blocks = program->blocks;
    uint32_t *keys = borrow(job->arena, program->planes * (blocks + 1) * sizeof(uint32_t));
    if (!keys || !describe_result(job, 8)) return false;
    for (size_t b = 0; b < blocks; b++) {
        Block *block = job->blocks + b;
        if (block->head.rows != (uint32_t)program->sizes[b] ||
            block->head.steps != (uint32_t)program->steps)
            return refuse("a block has other cells or another window than its route");
        for (size_t p = 0; p < program->planes; p++) {
            Pick pick = program->picks[p];
            if ((uint32_t)pick.source >= block->head.planes ||
                block->planes[pick.source].width != (uint32_t)pick.width_in)
                return refuse("a block has other fields than its route");
            keys[p * blocks + b] = block->planes[pick.source].mask;
        }
    }
    job->first = keys + program->planes * blocks;
    if (!share_masks(job->arena, &job->result, keys, blocks, job->first)) return false;
    job->divisors = borrow(job->arena, job->result.head.masks * program->sums * sizeof(Divisors));
    return job->divisors != NULL;
}

static void run_masks(Job *job) {
    const Program *program = job->program;
    const char **masks = job->scratch;
    for (uint32_t m = 0; m < job->result.head.masks; m++) {
        int32_t source = program->picks[job->first[m]].source;
        for (size_t b = 0; b < program->blocks; b++)
            masks[b] = mask_of(job->blocks + b, job->blocks[b].planes[source].mask);
        run_mask(program, job->blocks, masks, (double *)mask_of(&job->result, m + 1),
                 job->divisors + m * program->sums);
    }
}

/* Makes the next few planes of the result. */
static void advance(Job *job) {
    job->made = run_planes(job->program, job->blocks, &job->result, job->divisors, job->scratch,
                           job->made, job->blanks || !job->result.head.masks);
}

/* Whether the result would be the job's only source. */
static bool changes_nothing(const Job *job) {
    return job->program->whole_block && job->blocks->head.planes == job->program->planes;
}

/* The jobs take turns, a few planes each, so what one has read is still in cache for the next. */
static void take_turns(Job *jobs, size_t count) {
    for (bool more = true; more;) {
        more = false;
        for (Job *job = jobs; job < jobs + count; job++) {
            if (job->made == job->program->planes) continue;
            if (!job->made) run_masks(job);
            advance(job);
            more = true;
        }
    }
}

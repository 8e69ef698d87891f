# Each target does its own set-up, given Python 3.11 or later and a C compiler.

PYTHON ?= python3
JOBS ?= $(shell nproc)
SEED ?= 1
# Passed on to the target's program, as in: make demo ARGS=--full
ARGS ?=

BIN := .venv/bin
export PATH := $(CURDIR)/$(BIN):$(PATH):$(CURDIR)/.tools/bin

LOWEST := tests/config tests/wire/test_tls_*.py \
	tests/arrays/test_arrays_without_memory.py tests/stand_in/test_stand_in.py \
	tests/stand_in/test_totals_and_means.py tests/archive/test_archive_formats.py \
	tests/status/test_monitor.py tests/status/test_status.py tests/values/test_values_of_methods.py
CRYPTOGRAPHY := 42 43 44 45 46 47 48 49 50 51
BUILD_INPUTS := pyproject.toml setup.py $(shell find src -name '_*.c' -o -name '*.h')

.PHONY: demo test known-issues quick lint lowest bench chaos promises simulate fuzz model tls veros-jcm dist etcd system-packages clean

demo: .venv/installed
	$(BIN)/gridlink demo $(ARGS)

test: etcd lint lowest
	$(BIN)/pytest -n $(JOBS) --maxprocesses 24 --dist worksteal -ra $(ARGS)

# Those of these that are expected to fail show the open bugs.
known-issues: etcd .venv/installed-for-tests
	$(BIN)/pytest -q -n $(JOBS) --maxprocesses 6 -rxXs tests/known_issues $(ARGS)

quick: .venv/installed-for-tests
	$(BIN)/pytest -q -n $(JOBS) --maxprocesses 24 --dist worksteal -m "not processes" $(ARGS)

lint: .venv/installed-for-tests
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports
	$(BIN)/python -m tests.release_names
	$(BIN)/python -m tests.imports_of_tests

bench: .venv/installed
	$(BIN)/python -m benchmarks.exchange $(ARGS)

chaos: etcd .venv/installed-for-tests
	$(BIN)/python -m tests.chaos --seed $(SEED) $(ARGS)

promises: etcd .venv/installed-for-tests
	$(BIN)/python -m tests.chaos.campaign $(ARGS)

simulate: .venv/installed-for-tests
	$(BIN)/python -m tests.simulator $(ARGS)

fuzz: etcd .venv/installed-for-tests
	tests/fuzz/sanitized sh -c 'python -m tests.fuzz --jobs $(JOBS) $(ARGS) && \
		pytest -q -n $(JOBS) --maxprocesses 8 tests/fuzz --ignore tests/fuzz/test_parsers.py'

model:
	.ci/install-packages rumur
	$(PYTHON) -m protocol.check $(ARGS)

# Some tests of each dependency, under the lowest releases that pyproject.toml allows.
lowest: build/lowest/installed .venv/installed-for-tests
	PYTHONPATH=$(CURDIR)/build/lowest XDG_CACHE_HOME=$(CURDIR)/build/lowest/cache \
		$(BIN)/pytest -q -n $(JOBS) --maxprocesses 16 --dist worksteal $(LOWEST)

build/lowest/installed: pyproject.toml | $(BIN)/pip
	rm -rf $(@D)
	$(BIN)/pip install --quiet --disable-pip-version-check --no-warn-conflicts --target $(@D) \
		$$(sed -nE '/^dependencies/,/^]/s/^ *"([^>]+)>=([0-9.]+).*/\1==\2/p' $<)
	@touch $@

# The tests of TLS, under each major release of cryptography that pyproject.toml allows.
tls: .venv/installed-for-tests
	set -e; for major in $(CRYPTOGRAPHY); do \
		$(BIN)/pip install --quiet --disable-pip-version-check --no-deps --upgrade \
			--target build/cryptography/$$major "cryptography==$$major.*"; \
		PYTHONPATH=$(CURDIR)/build/cryptography/$$major \
			$(BIN)/pytest -q tests/wire/test_tls_*.py tests/security/test_tls.py $(ARGS); \
	done

veros-jcm: .venv-models/installed
	@command -v mpirun >/dev/null || { echo "This needs mpirun: make system-packages"; exit 1; }
	PATH="$(CURDIR)/.venv-models/bin:$$PATH" examples/veros_jcm/run.sh

dist: .venv/installed-for-tests
	$(BIN)/python -m build

etcd:
	.ci/install-packages etcd

# The one target that installs outside the checkout: Slurm, MPI, compilers and a browser, with apt.
# The tests that need a missing program are skipped.
system-packages:
	.ci/install-packages

clean:
	rm -rf .venv .venv-models .tools build dist src/*.egg-info
	find src -name '*.so' -delete

$(BIN)/pip:
	@$(PYTHON) -c 'import sys; sys.exit(sys.version_info < (3, 11))' || \
		{ echo "Gridlink needs Python 3.11 or later. Name one: make PYTHON=python3.12"; exit 1; }
	$(PYTHON) -m venv .venv

.venv/installed: $(BUILD_INPUTS) | $(BIN)/pip
	$(BIN)/pip install --quiet --disable-pip-version-check --editable .
	@touch $@

.venv-models/installed: $(BUILD_INPUTS) examples/veros_jcm/requirements.txt
	$(PYTHON) -m venv .venv-models
	.venv-models/bin/pip install --quiet --disable-pip-version-check --editable . \
		--requirement examples/veros_jcm/requirements.txt
	@touch $@

.venv/installed-for-tests: $(BUILD_INPUTS) | $(BIN)/pip
	$(BIN)/pip install --quiet --disable-pip-version-check --editable '.[test]'
	@touch $@ .venv/installed

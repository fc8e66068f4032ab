PYTHON ?= python3
BIN := .venv/bin
UV := .tools/bin/uv

.PHONY: setup demo bench lint test lock

setup: .venv/installed

$(UV):
	$(PYTHON) -m venv .tools
	.tools/bin/pip install --quiet uv==0.14.0

.venv/installed: requirements.txt pyproject.toml | $(UV)
	$(UV) venv --quiet --allow-existing --python .tools/bin/python .venv
	$(UV) pip install --quiet --python .venv --require-hashes -r requirements.txt
	$(UV) pip install --quiet --python .venv --no-deps -e .
	touch $@

demo: setup
	$(BIN)/lanternfall demo

# Later versions are timed against journal/baseline.md with this, so its workload and scoring stay as they are.
bench: setup
	$(BIN)/lanternfall bench --fleet lanternfall --scale 0.05 --workload peak --load 0.7 \
		--warmup 30 --seconds 90 --seed 1

lint: setup
	$(BIN)/ruff format --check .
	$(BIN)/ruff check .
	$(BIN)/mypy
	$(BIN)/lint-imports

test: lint
	$(BIN)/pytest -q -m "not live" -n auto --maxprocesses 8
	$(BIN)/pytest -q -m live

lock: | $(UV)
	$(UV) pip compile --quiet --universal --generate-hashes --python-version 3.11 --no-header \
		--all-extras pyproject.toml -o requirements.txt

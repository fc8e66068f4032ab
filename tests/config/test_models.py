import msgspec
import pytest

from lanternfall.config.catalog import Catalog, catalog_of, founded, redefined_models, succeeding
from lanternfall.config.errors import InputError
from lanternfall.config.loader import load_fleet, with_models
from lanternfall.config.models import Model
from lanternfall.config.settings import changed_keys, model_digest, startup_digest

FLEET = """
name = "some"
regions = [{ name = "here", cloud = "own", prefill_pods = 1, decode_pods = 7 }]
"""


@pytest.fixture
def load(tmp_path):
    def load(keys):
        (tmp_path / "fleet.toml").write_text(FLEET + keys)
        return load_fleet(str(tmp_path / "fleet.toml"))

    return load


def as_published(fleet):
    digests = {name: model.revision for name, model in fleet.model_named.items()}
    return founded(fleet, model_digest(fleet, b"", ""), digests)


def test_the_salt_is_0_for_the_first_model_and_from_its_name_for_any_other():
    models = with_models(load_fleet("laptop"), 2).model_named
    assert {name: model.salt for name, model in models.items()} == {
        "lanternfall": 0,
        "model-1": 0x837B5C39DFE5934F,
    }


def test_pods_are_dealt_by_share_but_two_decode_pods_to_each_model_first(load):
    fleet = load('models = [{ name = "a", share = 6 }, { name = "b" }, { name = "c", share = 0.01 }]')
    assert "".join(fleet.starting_models[f"here-pod-{n}"].name for n in range(8)) == "aaaabbcc"


def test_a_file_that_gains_models_keeps_the_one_that_it_had(load):
    fleet = load(
        'model = "a"\nmodels = [{ name = "b", profile = "small" }]\nprofiles = { default = {}, small.layers = 4 }'
    )
    assert [(name, model.profile.layers) for name, model in fleet.model_named.items()] == [
        ("a", 126),
        ("b", 4),
    ]


@pytest.mark.parametrize(
    ("keys", "problem"),
    [
        ('models = [{ name = "a" }, { name = "a" }]', "lists a twice"),
        ('models = [{ name = "" }]', "name"),
        ('models = [{ name = "a", profile = "none" }]', "names no profile"),
        ('models = [{ name = "a", max_context_tokens = 2000000 }]', "max_context_tokens"),
        ("aliases.chat = { other = 1 }", "names no model or adapter: other"),
        ("aliases.chat = { lanternfall = 0 }", "weight above 0"),
        ("aliases.chat = { lanternfall = nan }", "aliases"),
    ],
)
def test_a_mistake_is_refused_by_name(load, keys, problem):
    with pytest.raises(InputError, match=problem):
        load(keys)


def test_a_running_fleet_can_replace_its_only_model_but_never_reuse_a_name(load):
    first = as_published(load('model = "a"'))
    second = succeeding(first, as_published(load('model = "b"')), is_running=True)
    assert changed_keys(first, second) == ["models"]
    assert len({(model_digest(each, b"", ""), startup_digest(each)) for each in (first, second)}) == 1
    stored = msgspec.msgpack.decode(msgspec.msgpack.encode(catalog_of(second)), type=Catalog)
    assert stored.over(first).model_named == second.model_named and second.default_model.salt

    back = succeeding(second, as_published(load('model = "a"')), is_running=True)
    assert (back.default_model.salt, redefined_models(second, back)) == (0, [])
    revised = succeeding(second, as_published(load('model = "a"\nrevision = "2"')), is_running=True)
    assert redefined_models(second, revised) == ["a"]


def test_an_adapters_name_never_passes_to_another_model(load):
    def after(old, **adapters):
        models = tuple(Model(name=name, adapters=tuple(names)) for name, names in adapters.items())
        new = as_published(msgspec.structs.replace(load(""), models=models))
        return succeeding(old or new, new, is_running=True)

    first = after(None, a=["sql"], b=[])
    without = after(first, a=[], b=[])
    for old in (first, without):
        assert redefined_models(old, after(old, a=["sql"], b=["poems"])) == []
        assert redefined_models(old, after(old, a=[], b=["sql"])) == ["sql"]
        assert redefined_models(old, after(old, a=[], sql=[])) == ["sql"]
        assert redefined_models(old, after(old, a=["b"])) == ["b"]

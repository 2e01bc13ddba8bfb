"""A call on a view or a section changes the elements that the language's own assignment changes, or is refused."""

import random

import pytest

from harness.installation import PYTHON_PREAMBLE

RANDOM_VIEWS = """
import random
import floe
import numpy as np

def make_dtype(generator, depth=0):
    choices = ["u1", "i2", "f4", "f8", "c16", "S3", ("i2", (2, 2))]
    fields = [(f"f{index}", make_dtype(generator, 1) if depth == 0 and generator.random() < 0.2
               else generator.choice(choices)) for index in range(generator.randint(2, 4))]
    return np.dtype(fields, align=generator.random() < 0.5)

def select_fields(generator, dtype):
    return generator.sample(dtype.names, generator.randint(1, len(dtype.names)))

def fill_array(array, seed):
    raw = array.reshape(-1).view("u1")
    raw[:] = np.random.default_rng(seed).integers(1, 100, raw.size)
    return array

def copy_bytes(array):
    return array.view("u1").copy().view(array.dtype)

def assert_fields_equal(actual, expected):
    for name in actual.dtype.names:
        assert (actual[name] == expected[name]).all(), (actual.dtype, name)
"""


def test_python_exchanges_random_views_of_fields(installation, shared_cluster):
    """L765."""
    source = RANDOM_VIEWS + """
def run_step(task):
    for seed in range(200):
        generator = random.Random(seed)
        dtype = make_dtype(generator)
        names = select_fields(generator, dtype)
        key = tuple(slice(generator.randrange(2), None, generator.choice([1, 2, -1])) for _ in range(2))
        own, other = (fill_array(np.zeros((4, 5), dtype), 2 * seed + index) for index in (task.index, 1 - task.index))
        ghosts = fill_array(np.zeros((4, 5), dtype), 1000)
        expected = copy_bytes(ghosts)
        for name in names:
            expected[name][key] = other[name][key]
        task.exchange([(1 - task.index, own[names][key])], [(1 - task.index, ghosts[names][key])])
        assert_fields_equal(ghosts, expected)
    cells = np.array([(1, 2, 3)], [("u", "f8"), ("v", "f8"), ("depth", "f8")])
    plan = floe.Exchange([(task.index, cells[["u", "v"]])], [(task.index, cells[["depth", "u"]])])
    for expected in [(2, 2, 1), (2, 2, 2)]:
        task.exchange(plan)
        assert cells[0].tolist() == expected
    return floe.Step.DONE
floe.connect().run_task(run_step)
"""
    installation.run_job(shared_cluster.directory, "--name=views", "--tasks=2", "--", installation.python, "-c", source)


def test_python_transfers_keep_the_other_fields(installation, shared_cluster):
    """L765."""
    source = PYTHON_PREAMBLE + RANDOM_VIEWS + """
client = floe.connect()
for seed in range(60):
    generator = random.Random(seed)
    dtype = make_dtype(generator)
    names = select_fields(generator, dtype)
    cells = client.open_array(f"cells{seed}", 4096, dtype)
    values = fill_array(np.zeros(4096, dtype), seed)
    client.write(cells, values)
    assert_fields_equal(cells, values)

    output = fill_array(np.zeros(4096, dtype), 1000)
    expected = copy_bytes(output)
    for name in names:
        expected[name] = values[name]
    client.read(cells[names], out=output[names])
    assert_fields_equal(output, expected)

    update = fill_array(np.zeros(4096, dtype), 2000)
    for call, source in [(lambda: client.write(cells[names], update[names]), update),
                         (lambda: client.discard(cells[names]), np.zeros(4096, dtype))]:
        try:
            call()
            for name in names:
                values[name] = source[name]
        except floe.InvalidArgumentError:
            assert names != list(dtype.names)
        assert_fields_equal(cells, values)
    del cells
    client.delete_region(f"cells{seed}")

particle = np.dtype([("kind", "u1"), ("x", "f8")], align=True)
cells = client.open_array("nested", 4, [("count", "i8"), ("particles", particle, 5)])
client.write(cells["particles"][3], np.array((1, 2.0), particle))
assert cells["particles"]["x"].sum() == 10
"""
    installation.run(installation.python, "-c", source, socket=shared_cluster.get_socket(0))


FORTRAN_PROGRAM = """
module sections
  use, intrinsic :: iso_fortran_env, only: real64
  use floe
  implicit none
  type :: cell
    real(real64) :: u, v
    integer :: mask
  end type
contains
  integer function run_step(task)
    type(floe_task), intent(in) :: task
    type(cell), target :: cells(5, 6)
    complex(real64), target :: waves(5, 6)
    real(real64), target :: plain(5, 6), source(5, 6), reduced(4)
    real(real64), allocatable, target :: reshaped(:, :), product(:, :)
    real(real64), pointer :: component(:, :), alias(:, :), shifted(:, :)
    real(real64) :: expected(5, 6), values(5, 6)
    integer :: status, i

    values = reshape([(i, i=1, 30)], [5, 6])
    source = -values
    reshaped = reshape(values, [5, 6])
    product = matmul(values, reshape([(i, i=1, 36)], [6, 6]))
    component => cells%v
    alias => cells%u
    alias => plain
    shifted(-2:, 7:) => plain
    run_step = FLOE_STEP_DONE
{cases}
    cells%v = 0
    call floe_exchange(task, floe_transfers(0, source(2, :)), [(floe_transfers(0, cells(1, i)%v), i=1, 6)])
    if (any(abs(cells(1, :)%v - source(2, :)) > 0)) error stop 'the elements of a component were not copied'
    reduced = 1
    call reduce_assumed_size(task, reduced)
  end function

  subroutine reduce_assumed_size(task, values)
    type(floe_task), intent(in) :: task
    real(real64), intent(inout) :: values(2, *)
    integer :: status
    call floe_allreduce(task, values, FLOE_SUM, status)
    if (status /= FLOE_INVALID_ARGUMENT) error stop 'an assumed-size array was reduced'
  end subroutine
end module

program main
  use sections
  implicit none
  type(floe_client) :: client
  call floe_connect(client)
  call floe_run_task(client, run_step)
end program
"""
FORTRAN_CASE = """
    cells%u = 7
    waves = 7
    {whole} = values
    expected = values
    call floe_exchange(task, floe_transfers(0, source{key}), floe_transfers(0, {section}), status)
    if (status == FLOE_OK) expected{key} = source{key}
    if (status /= FLOE_OK .and. (status /= FLOE_INVALID_ARGUMENT .or. .not. {may_refuse})) &
      error stop 'refused {section}'
    if (any(abs({whole} - expected) > 0) .or. any(abs(cells%u - 7) > 0) .or. any(abs(real(waves) - 7) > 0)) &
      error stop 'wrong result for {section}'
"""


def make_subscript(generator, extent):
    first, last = generator.randint(1, extent), generator.randint(1, extent)
    stride = generator.randint(1, 2) * (1 if first <= last else -1)
    return generator.choice([":", f"{first}", f"{first}:{first}", f"{first}:{last}:{stride}"])


@pytest.mark.parametrize("flag", ["-O2", "-fcheck=all"])
def test_fortran_exchanges_random_sections_or_refuses(installation, shared_cluster, tmp_path, flag):
    """W764."""
    generator = random.Random(1)
    cases = []
    for pattern in ["cells{}%v", "waves{}%im", "component{}", "plain{}", "alias{}", "reshaped{}", "product{}"]:
        for key in ["", "(2:2, 3:3)"] + [f"({make_subscript(generator, 5)}, {make_subscript(generator, 6)})"
                                         for _ in range(6)]:
            may_refuse = ".true." if pattern[:4] in ("cell", "wave", "comp") else ".false."
            cases.append(dict(whole=pattern.format("(:, :)"), section=pattern.format(key), key=key,
                              may_refuse=may_refuse))
    cases.append(dict(whole="plain", section="shifted", key="", may_refuse=".false."))
    name = "sections" + flag[1]
    source = tmp_path / f"{name}.f90"
    source.write_text(FORTRAN_PROGRAM.format(cases="".join(FORTRAN_CASE.format(**case) for case in cases)))
    program = installation.compile_program(source, flag, "-Wno-uninitialized")
    installation.run_job(shared_cluster.directory, f"--name={name}", "--tasks=1", "--", program)


def test_fortran_opens_an_unsigned_array_as_integers(installation, shared_cluster, run_script, tmp_path):
    run_script("floe.connect().open_array('unsigned', (3, 2), 'uint32')[:] = 7")
    source = tmp_path / "unsigned.f90"
    source.write_text("""
        use floe
        type(floe_client) :: client
        integer, pointer :: counts(:, :)
        real, pointer :: values(:, :)
        integer :: status
        call floe_connect(client)
        call floe_open_array(client, 'unsigned', counts, [2, 3])
        call floe_open_array(client, 'unsigned', values, [2, 3], status=status)
        if (any(counts /= 7) .or. status /= floe_invalid_argument) error stop
        end
    """)
    program = installation.compile_program(source)
    installation.run_job(shared_cluster.directory, "--name=unsigned", "--tasks=1", "--", program)


@pytest.mark.parametrize("recorded, requested", [("int32", "uint32"), ("uint32", "int32")])
def test_python_array_in_fortran_order_is_not_opened_with_another_sign(run_script, recorded, requested):
    output = run_script(f"""
        client = floe.connect()
        client.open_array("sign_{recorded}", (2, 3), "{recorded}", "F")
        try:
            print(client.open_array("sign_{recorded}", (2, 3), "{requested}", "F").max())
        except floe.InvalidArgumentError:
            print("refused")
    """)
    assert output == "refused\n"

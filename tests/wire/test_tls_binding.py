"""TLS calls into a part of `cryptography` that any release may change. These hold it still."""

import tomllib
from pathlib import Path

from packaging.requirements import Requirement

from gridlink.wire import tls

AS_RECORDS_C_CALLS_THEM = {
    "SSL_do_handshake": "int(*)(SSL *)",
    "SSL_read": "int(*)(SSL *, void *, int)",
    "SSL_write": "int(*)(SSL *, void *, int)",
    "SSL_get_error": "int(*)(SSL *, int)",
    "ERR_clear_error": "void(*)()",
    "BIO_read": "int(*)(BIO *, void *, int)",
    "BIO_write": "int(*)(BIO *, void *, int)",
    "BIO_get_mem_data": "long(*)(BIO *, char * *)",
}


def test_the_functions_that_c_calls_by_address_have_the_types_that_it_assumes():
    found = [(n, tls._ffi.typeof(tls._ffi.addressof(tls._lib, n)).cname) for n in tls._FUNCTIONS]
    assert found == list(AS_RECORDS_C_CALLS_THEM.items())


def test_no_untried_release_of_cryptography_can_be_installed():
    root = Path(__file__).parents[2]
    needs = tomllib.loads((root / "pyproject.toml").read_text())["project"]["dependencies"]
    (allowed,) = (r.specifier for r in map(Requirement, needs) if r.name == "cryptography")
    lines = (root / "Makefile").read_text().splitlines()
    (tried,) = (line.split()[2:] for line in lines if line.startswith("CRYPTOGRAPHY :="))
    assert [*allowed.filter(map(str, range(1000)))] == tried

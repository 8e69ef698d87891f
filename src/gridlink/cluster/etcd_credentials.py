"""The certificate by which a run's seeds know each other. Each derives it from the token alone."""

import hashlib
from datetime import UTC, datetime
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from gridlink.cluster.etcd_gateway import Login
from gridlink.wire.folder import write_whole

NAME = "seed.gridlink.invalid"


def write_credentials(folder: Path, token: str) -> None:
    """Ed25519 signs without randomness, so all seeds write the same bytes, and trust no other."""
    secret = hashlib.sha256(f"etcd key {token}".encode()).digest()
    key = Ed25519PrivateKey.from_private_bytes(secret)
    name = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, NAME)])
    certificate = (
        x509.CertificateBuilder(name, name, key.public_key(), serial_number=1)
        .not_valid_before(datetime(1970, 1, 1, tzinfo=UTC))
        .not_valid_after(datetime(9999, 1, 1, tzinfo=UTC))
        .add_extension(x509.SubjectAlternativeName([x509.DNSName(NAME)]), critical=False)
        .sign(key, None)
    )
    private = key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
    write_whole(folder / "seed.pem", certificate.public_bytes(Encoding.PEM) + private)


def seed_login(folder: Path) -> Login:
    file = str(folder / "seed.pem")
    return Login(ca_file=file, cert_file=file, server_name=NAME)

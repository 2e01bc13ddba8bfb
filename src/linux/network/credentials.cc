#include "linux/network/credentials.h"

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>
#include <fcntl.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>
#include <unistd.h>

#include <algorithm>
#include <cctype>
#include <limits>
#include <vector>

#include "base/system_error.h"
#include "linux/openssl_support.h"

namespace floe {
namespace {

using Bio = OpenSslPointer<BIO, BIO_free>;
using Certificate = OpenSslPointer<X509, X509_free>;
using CertificateList = OpenSslPointer<X509_CRL, X509_CRL_free>;
using Time = OpenSslPointer<ASN1_TIME, ASN1_TIME_free>;
using Key = OpenSslPointer<EVP_PKEY, EVP_PKEY_free>;

constexpr std::string_view kNodeNamePrefix = "floe-node-";
constexpr std::string_view kAuthorityKeyName = "ca.key";
// A machine that lost its clock in a power cut must still accept its peers. RFC 5280 reserves the end date for
// certificates that do not expire.
constexpr const char* kValidityStart = "19700101000000Z";
constexpr const char* kValidityEnd = "99991231235959Z";

struct Identity {
  Certificate certificate;
  Key key;
};

struct Extension {
  int identifier;
  std::string value;  ///< In the syntax of x509v3_config(5).
};

uint64_t generate_serial_number() {
  uint64_t number = 0;
  FLOE_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(&number), sizeof(number)) == 1);
  return number | (uint64_t{1} << 62);  // Above those of nodes.
}

/// Generates a key and its certificate, which is self-signed if `issuer` is null.
Result<Identity> create_identity(const std::string& common_name, uint64_t serial_number,
                                 const std::vector<Extension>& extensions, const Identity* issuer) {
  Identity identity{Certificate(X509_new()), Key(EVP_EC_gen("P-256"))};
  const Identity& signer = issuer != nullptr ? *issuer : identity;
  X509* certificate = identity.certificate.get();
  X509V3_CTX context{};
  X509V3_set_ctx(&context, signer.certificate.get(), certificate, nullptr, nullptr, 0);
  const auto add_extension = [&](const Extension& extension) {
    const OpenSslPointer<X509_EXTENSION, X509_EXTENSION_free> encoded(
        X509V3_EXT_conf_nid(nullptr, &context, extension.identifier, extension.value.c_str()));
    return encoded && X509_add_ext(certificate, encoded.get(), -1) == 1;
  };
  const bool is_created =
      identity.certificate && identity.key && X509_set_version(certificate, X509_VERSION_3) == 1 &&
      ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial_number) == 1 &&
      ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate), kValidityStart) == 1 &&
      ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate), kValidityEnd) == 1 &&
      X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), NID_commonName, MBSTRING_ASC,
                                 reinterpret_cast<const unsigned char*>(common_name.c_str()), -1, -1, 0) == 1 &&
      X509_set_issuer_name(certificate, X509_get_subject_name(signer.certificate.get())) == 1 &&
      X509_set_pubkey(certificate, identity.key.get()) == 1 && std::ranges::all_of(extensions, add_extension) &&
      X509_sign(certificate, signer.key.get(), EVP_sha256()) > 0;
  if (!is_created) {
    return make_error(ErrorCode::kSystem, "cannot create the certificate of {}: {}", common_name, take_openssl_error());
  }
  return identity;
}

/// Creates `path` with `mode`, and its directory, and calls `write_content`. Fails if `path` exists.
Result<> write_pem_file(const std::filesystem::path& path, mode_t mode, const auto& write_content) {
  std::error_code ignored;  // open reports the consequence.
  std::filesystem::create_directories(path.parent_path(), ignored);
  const int descriptor = ::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode);
  if (descriptor < 0 || write_content(Bio(BIO_new_fd(descriptor, BIO_CLOSE)).get()) != 1) {
    return make_error(ErrorCode::kSystem, "cannot write {}: {}", path.string(), std::system_category().message(errno));
  }
  return Ok{};
}

Result<> write_certificate(const std::filesystem::path& path, const Identity& identity) {
  return write_pem_file(path, 0644, [&](BIO* file) { return PEM_write_bio_X509(file, identity.certificate.get()); });
}

Result<> write_key(const std::filesystem::path& path, const Identity& identity) {
  return write_pem_file(path, 0600, [&](BIO* file) {
    return PEM_write_bio_PrivateKey(file, identity.key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
}

Result<Identity> read_authority(const std::filesystem::path& directory) {
  const Bio certificate_file(BIO_new_file(get_credential_paths(directory).authority_certificate.c_str(), "re"));
  const Bio key_file(BIO_new_file((directory / kAuthorityKeyName).c_str(), "re"));
  Identity authority;
  if (certificate_file && key_file) {
    authority.certificate.reset(PEM_read_bio_X509(certificate_file.get(), nullptr, nullptr, nullptr));
    authority.key.reset(PEM_read_bio_PrivateKey(key_file.get(), nullptr, nullptr, nullptr));
  }
  if (!authority.certificate || !authority.key) {
    return make_error(ErrorCode::kNotFound, "cannot read the certificate authority (ca.crt and ca.key) in {}: {}",
                      directory.string(), take_openssl_error());
  }
  return authority;
}

Time make_time(const char* text) {
  Time time(ASN1_TIME_new());
  FLOE_CHECK(time && ASN1_TIME_set_string_X509(time.get(), text) == 1);
  return time;
}

Result<> sign_revocation_list(X509_CRL* list, const Identity& authority) {
  if (X509_CRL_set_version(list, X509_CRL_VERSION_2) != 1 ||
      X509_CRL_set_issuer_name(list, X509_get_subject_name(authority.certificate.get())) != 1 ||
      X509_CRL_set1_lastUpdate(list, make_time(kValidityStart).get()) != 1 ||
      X509_CRL_set1_nextUpdate(list, make_time(kValidityEnd).get()) != 1 ||
      X509_CRL_sign(list, authority.key.get(), EVP_sha256()) <= 0) {
    return make_error(ErrorCode::kSystem, "cannot sign the revocation list: {}", take_openssl_error());
  }
  return Ok{};
}

/// Signs `list`, and replaces the file at `path` with it.
Result<> write_revocation_list(const std::filesystem::path& path, X509_CRL* list, const Identity& authority) {
  FLOE_RETURN_IF_ERROR(sign_revocation_list(list, authority));
  const std::string temporary_path = path.native() + ".new";
  ::unlink(temporary_path.c_str());
  FLOE_RETURN_IF_ERROR(
      write_pem_file(temporary_path, 0644, [&](BIO* file) { return PEM_write_bio_X509_CRL(file, list); }));
  if (::rename(temporary_path.c_str(), path.c_str()) != 0) {
    return make_system_error("replace {}", path.native());
  }
  return Ok{};
}

Result<CertificateList> read_revocation_list(const std::filesystem::path& directory) {
  const std::filesystem::path path = get_credential_paths(directory).revocation_list;
  const Bio file(BIO_new_file(path.c_str(), "re"));
  CertificateList list(file ? PEM_read_bio_X509_CRL(file.get(), nullptr, nullptr, nullptr) : nullptr);
  if (!list) {
    return make_error(ErrorCode::kNotFound, "cannot read {}: {}", path.native(), take_openssl_error());
  }
  return list;
}

Result<std::string> format_alternative_name(const std::string& host) {
  const std::string literal = host.starts_with('[') ? host.substr(1, host.size() - 2) : host;
  if (OpenSslPointer<ASN1_OCTET_STRING, ASN1_OCTET_STRING_free>(a2i_IPADDRESS(literal.c_str()))) {
    return "IP:" + literal;
  }
  const auto is_name_character = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '-' || character == '.' || character == '_';
  };
  if (host.empty() || !std::ranges::all_of(host, is_name_character)) {
    return make_error(ErrorCode::kInvalidArgument, "host '{}' is neither an IP address nor a DNS name", host);
  }
  return "DNS:" + host;
}

Result<Identity> create_authority_identity(std::string_view kind) {
  // With a unique name, a certificate of another cluster is reported as having an unknown issuer.
  return create_identity(fmt::format("floe-{}-{:016x}", kind, generate_serial_number()), generate_serial_number(),
                         {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                          {NID_key_usage, "critical,keyCertSign,cRLSign"},
                          {NID_subject_key_identifier, "hash"}},
                         nullptr);
}

Result<Identity> create_node_identity(const Identity& authority, NodeId node, const std::string& host) {
  const auto alternative_name = format_alternative_name(host);
  FLOE_RETURN_IF_ERROR(alternative_name);
  return create_identity(fmt::format("{}{}", kNodeNamePrefix, node), get_serial_number(node),
                         {{NID_basic_constraints, "critical,CA:FALSE"},
                          {NID_key_usage, "critical,digitalSignature"},
                          {NID_ext_key_usage, "serverAuth,clientAuth"},
                          {NID_authority_key_identifier, "keyid"},
                          {NID_subject_alt_name, *alternative_name}},
                         &authority);
}

Certificate read_certificate(const Bio& input) {
  return Certificate(input ? PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr) : nullptr);
}

}  // namespace

Result<> create_certificate_authority(const std::filesystem::path& authority_directory) {
  const auto authority = create_authority_identity("cluster");
  FLOE_RETURN_IF_ERROR(authority);
  FLOE_RETURN_IF_ERROR(write_key(authority_directory / kAuthorityKeyName, *authority));
  const CredentialPaths paths = get_credential_paths(authority_directory);
  FLOE_RETURN_IF_ERROR(write_revocation_list(paths.revocation_list, CertificateList(X509_CRL_new()).get(), *authority));
  return write_certificate(paths.authority_certificate, *authority);
}

CredentialPaths get_credential_paths(const std::filesystem::path& directory) {
  return {directory / "ca.crt", directory / "node.crt", directory / "node.key", directory / "ca.crl"};
}

Result<CredentialPaths> issue_node_credentials(const std::filesystem::path& authority_directory, NodeId node,
                                               const std::string& host, const std::filesystem::path& output_directory) {
  const auto authority = read_authority(authority_directory);
  FLOE_RETURN_IF_ERROR(authority);
  const auto identity = create_node_identity(*authority, node, host);
  FLOE_RETURN_IF_ERROR(identity);

  CredentialPaths paths = get_credential_paths(output_directory);
  for (const auto& path : {paths.authority_certificate, paths.certificate, paths.private_key}) {
    ::unlink(path.c_str());
  }
  FLOE_RETURN_IF_ERROR(write_certificate(paths.authority_certificate, *authority));
  FLOE_RETURN_IF_ERROR(write_certificate(paths.certificate, *identity));
  FLOE_RETURN_IF_ERROR(write_key(paths.private_key, *identity));
  const Result<CertificateList> list = read_revocation_list(authority_directory);
  FLOE_RETURN_IF_ERROR(list);
  FLOE_RETURN_IF_ERROR(write_revocation_list(paths.revocation_list, list->get(), *authority));
  return paths;
}

Result<std::string> create_ensemble_authority() {
  const auto authority = create_authority_identity("ensemble");
  FLOE_RETURN_IF_ERROR(authority);
  const Bio output(BIO_new(BIO_s_mem()));
  FLOE_CHECK(output && PEM_write_bio_X509(output.get(), authority->certificate.get()) == 1 &&
             PEM_write_bio_PrivateKey(output.get(), authority->key.get(), nullptr, nullptr, 0, nullptr, nullptr) == 1);
  return get_memory_contents(*output);
}

Result<> issue_member_credentials(const std::string& ensemble_authority, const std::string& cluster_authority,
                                  NodeId node, const std::string& host, const std::filesystem::path& output_directory) {
  const Bio input(BIO_new_mem_buf(ensemble_authority.data(), static_cast<int>(ensemble_authority.size())));
  const Identity authority{read_certificate(input),
                           Key(PEM_read_bio_PrivateKey(input.get(), nullptr, nullptr, nullptr))};
  const Certificate cluster_certificate =
      read_certificate(Bio(BIO_new_mem_buf(cluster_authority.data(), static_cast<int>(cluster_authority.size()))));
  if (!authority.certificate || !authority.key || !cluster_certificate) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot read the authority of the ensemble, or that of the cluster: {}", take_openssl_error());
  }
  const auto identity = create_node_identity(authority, node, host);
  FLOE_RETURN_IF_ERROR(identity);
  const CredentialPaths paths = get_credential_paths(output_directory);
  FLOE_RETURN_IF_ERROR(write_certificate(paths.certificate, *identity));
  FLOE_RETURN_IF_ERROR(write_key(paths.private_key, *identity));
  return write_pem_file(paths.authority_certificate, 0644, [&](BIO* file) {
    return PEM_write_bio_X509(file, authority.certificate.get()) & PEM_write_bio_X509(file, cluster_certificate.get());
  });
}

Result<std::string> create_revocation_list(const std::filesystem::path& authority_directory,
                                           const absl::btree_set<NodeId>& nodes) {
  const auto authority = read_authority(authority_directory);
  FLOE_RETURN_IF_ERROR(authority);
  const CertificateList list(X509_CRL_new());
  for (const NodeId node : nodes) {
    const OpenSslPointer<ASN1_INTEGER, ASN1_INTEGER_free> serial_number(ASN1_INTEGER_new());
    FLOE_CHECK(serial_number && ASN1_INTEGER_set_uint64(serial_number.get(), get_serial_number(node)) == 1);
    X509_REVOKED* entry = X509_REVOKED_new();
    FLOE_CHECK(entry != nullptr && X509_REVOKED_set_serialNumber(entry, serial_number.get()) == 1 &&
               X509_REVOKED_set_revocationDate(entry, make_time(kValidityStart).get()) == 1 &&
               X509_CRL_add0_revoked(list.get(), entry) == 1);
  }
  FLOE_RETURN_IF_ERROR(sign_revocation_list(list.get(), *authority));
  const Bio output(BIO_new(BIO_s_mem()));
  FLOE_CHECK(output && PEM_write_bio_X509_CRL(output.get(), list.get()) == 1);
  return get_memory_contents(*output);
}

std::optional<NodeId> parse_node_common_name(std::string_view common_name) {
  absl::string_view digits(common_name.data(), common_name.size());
  uint32_t index = 0;
  if (!absl::ConsumePrefix(&digits, std::string(kNodeNamePrefix)) || !absl::SimpleAtoi(digits, &index) ||
      index > std::numeric_limits<uint16_t>::max()) {
    return std::nullopt;
  }
  return to_node_id(index);
}

}  // namespace floe

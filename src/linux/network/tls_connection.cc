#include "linux/network/tls_connection.h"

#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstring>

namespace floe {
namespace {

/// A segment, a path probe and an open record fit. Only the pages that are used take memory.
constexpr size_t kMinOutputCapacity = size_t{304} << 10;
/// A connection keeps its buffer while its socket is full, so a busy thread needs several.
constexpr size_t kMaxSpareOutputCount = 4;

std::byte* get_thread_input() {
  thread_local const auto input =
      std::make_unique_for_overwrite<std::byte[]>(tls::kMaxRecordSize + TlsConnection::kMaxReceiveSize);
  return input.get();
}

Error make_transport_error() { return {ErrorCode::kDisconnected, std::system_category().message(errno)}; }

Result<NodeId> get_certificate_node(const X509* certificate) {
  std::array<char, 65> name{};
  X509_NAME_get_text_by_NID(X509_get_subject_name(certificate), NID_commonName, name.data(), name.size());
  if (const auto node = parse_node_common_name(name.data())) {
    return *node;
  }
  return make_error(ErrorCode::kInvalidArgument, "the certificate of {:?} names no node",
                    std::string_view(name.data()));
}

}  // namespace

Result<TlsContext> create_tls_context(const CredentialPaths& credentials, NodeId self) {
  TlsContext owner(SSL_CTX_new(TLS_method()));
  SSL_CTX* context = owner.get();
  if (context == nullptr || SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) != 1 ||
      SSL_CTX_set1_groups_list(context, "X25519") != 1 ||
      SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") != 1 || SSL_CTX_set_num_tickets(context, 0) != 1) {
    return make_error(ErrorCode::kSystem, "cannot configure TLS 1.3: {}", take_openssl_error());
  }
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);

  const auto make_load_error = [](const std::filesystem::path& path) {
    return make_error(ErrorCode::kInvalidArgument, "cannot load {}: {}", path.string(), take_openssl_error());
  };
  if (SSL_CTX_load_verify_file(context, credentials.authority_certificate.c_str()) != 1) {
    return make_load_error(credentials.authority_certificate);
  }
  if (SSL_CTX_use_certificate_file(context, credentials.certificate.c_str(), SSL_FILETYPE_PEM) != 1) {
    return make_load_error(credentials.certificate);
  }
  if (SSL_CTX_use_PrivateKey_file(context, credentials.private_key.c_str(), SSL_FILETYPE_PEM) != 1) {
    return make_load_error(credentials.private_key);
  }
  const auto node = get_certificate_node(SSL_CTX_get0_certificate(context));
  if (!node || *node != self) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not the certificate of node {}",
                      credentials.certificate.string(), self);
  }
  return owner;
}

void refuse_revoked_nodes(SSL_CTX& context, RevocationList& revoked_nodes) {
  const auto verify = [](X509_STORE_CTX* store, void* list) {
    const Result<NodeId> node = get_certificate_node(X509_STORE_CTX_get0_cert(store));
    if (X509_verify_cert(store) != 1) {
      return 0;
    }
    if (node && static_cast<const RevocationList*>(list)->contains(*node)) {
      X509_STORE_CTX_set_error(store, X509_V_ERR_CERT_REVOKED);
      return 0;
    }
    return 1;
  };
  SSL_CTX_set_cert_verify_callback(&context, verify, &revoked_nodes);
}

const BIO_METHOD* TlsConnection::get_bio_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* created = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "floe link");
    FLOE_CHECK(created != nullptr);
    BIO_meth_set_read(created, [](BIO* bio, char* data, int size) {
      return static_cast<TlsConnection*>(BIO_get_data(bio))
          ->supply_ciphertext(std::as_writable_bytes(std::span(data, size)));
    });
    BIO_meth_set_write(created, [](BIO* bio, const char* data, int size) {
      auto* const connection = static_cast<TlsConnection*>(BIO_get_data(bio));
      std::memcpy(connection->reserve_output(size), data, size);
      connection->output_size_ += size;
      return size;
    });
    BIO_meth_set_ctrl(created, [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return created;
  }();
  return method;
}

TlsConnection::TlsConnection(SSL_CTX& context, TcpSocket socket, Role role)
    : socket_(std::move(socket)), ssl_(SSL_new(&context)) {
  BIO* bio = BIO_new(get_bio_method());
  FLOE_CHECK(ssl_ && bio != nullptr, "{}", take_openssl_error());
  BIO_set_data(bio, this);
  BIO_set_retry_read(bio);  // A read that supplies nothing is always retried; error_ reports real failures.
  SSL_set_bio(ssl_.get(), bio, bio);
  role == Role::kDialer ? SSL_set_connect_state(ssl_.get()) : SSL_set_accept_state(ssl_.get());
}

int TlsConnection::supply_ciphertext(std::span<std::byte> destination) {
  const Result<size_t> size = receive_into(destination);
  if (!size) {
    error_ = size.error();
  }
  return size && *size > 0 ? static_cast<int>(*size) : -1;
}

std::vector<TlsConnection::OutputBuffer>& TlsConnection::get_spare_outputs() {
  thread_local std::vector<OutputBuffer> buffers;
  return buffers;
}

std::byte* TlsConnection::reserve_output(size_t size) {
  if (std::vector<OutputBuffer>& spares = get_spare_outputs(); !output_.bytes && !spares.empty()) {
    output_ = std::move(spares.back());
    spares.pop_back();
  }
  if (const size_t used_size = output_size_ + tls::kMaxRecordSize; used_size + size > output_.capacity) {
    const size_t capacity = std::max(kMinOutputCapacity, used_size + size + output_.capacity);
    OutputBuffer larger{std::make_unique_for_overwrite<std::byte[]>(capacity), capacity};
    std::copy_n(output_.bytes.get(), std::min(used_size, output_.capacity), larger.bytes.get());
    output_ = std::move(larger);
  }
  return output_.bytes.get() + output_size_;
}

Result<> TlsConnection::check_ssl_result(int result) {
  const int status = SSL_get_error(ssl_.get(), result);
  if (error_) {
    return *error_;
  }
  if (status == SSL_ERROR_NONE || status == SSL_ERROR_WANT_READ) {
    return Ok{};
  }
  const std::string reason = take_openssl_error();
  if (const auto verdict = SSL_get_verify_result(ssl_.get()); verdict != X509_V_OK) {
    return make_error(ErrorCode::kInvalidArgument, "the peer's certificate is not valid in this cluster: {}",
                      X509_verify_cert_error_string(verdict));
  }
  if (reason.find("unknown ca") != std::string::npos || reason.find("revoked") != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument, "this node's certificate is not valid in the peer's cluster: {}",
                      reason);
  }
  return make_error(ErrorCode::kInvalidArgument, "TLS failed: {}", reason);
}

Result<bool> TlsConnection::continue_handshake() {
  ERR_clear_error();
  const int result = SSL_do_handshake(ssl_.get());
  FLOE_RETURN_IF_ERROR(check_ssl_result(result));
  return result == 1;
}

Result<> TlsConnection::export_secret(std::span<std::byte> secret) const {
  constexpr std::string_view kLabel = "EXPERIMENTAL floe task socket";
  if (SSL_export_keying_material(ssl_.get(), reinterpret_cast<unsigned char*>(secret.data()), secret.size(),
                                 kLabel.data(), kLabel.size(), nullptr, 0, 0) != 1) {
    return Error{ErrorCode::kSystem, "cannot export the keys of a task socket"};
  }
  return Ok{};
}

Result<NodeId> TlsConnection::get_peer() const { return get_certificate_node(SSL_get0_peer_certificate(ssl_.get())); }

void TlsConnection::start_batching(asio::io_context& context) {
  socket_ = TcpSocket(context, socket_.release());
  constexpr std::string_view kLabel = "EXPORTER-floe-link-records";
  std::array<tls::TrafficSecret, 2> secrets{};  // For what the dialer sends, and for what the acceptor sends.
  const bool is_exported =
      SSL_export_keying_material(ssl_.get(), reinterpret_cast<uint8_t*>(secrets.data()), sizeof(secrets), kLabel.data(),
                                 kLabel.size(), nullptr, 0, 0) == 1;
  FLOE_CHECK(is_exported, "{}", take_openssl_error());
  const bool is_acceptor = SSL_is_server(ssl_.get()) == 1;
  writer_.emplace(secrets[is_acceptor ? 1 : 0]);
  reader_.emplace(secrets[is_acceptor ? 0 : 1]);
  OPENSSL_cleanse(secrets.data(), sizeof(secrets));
  ssl_.reset();
}

size_t TlsConnection::get_available_size() {
  int size = 0;
  return ::ioctl(socket_.native_handle(), FIONREAD, &size) == 0 ? size : 0;
}

Result<size_t> TlsConnection::receive_into(std::span<std::byte> destination) {
  const ssize_t size = ::recv(socket_.native_handle(), destination.data(), destination.size(), 0);
  if (size == 0) {
    return Error{ErrorCode::kDisconnected, "the peer closed the connection"};
  }
  if (size < 0 && errno != EAGAIN) {
    return make_transport_error();
  }
  return static_cast<size_t>(std::max<ssize_t>(size, 0));
}

Result<size_t> TlsConnection::receive(size_t max_size) {
  std::byte* const start = get_thread_input() + tls::kMaxRecordSize;
  const Result<size_t> size = receive_into({start, std::min(max_size, kMaxReceiveSize)});
  FLOE_RETURN_IF_ERROR(size);
  input_ = {start - partial_input_.size(), start + *size};
  std::ranges::copy(std::exchange(partial_input_, {}), input_.data());
  return *size;
}

Result<size_t> TlsConnection::read(std::span<std::byte> destination) {
  if (reader_) {
    Result<size_t> size = reader_->read(input_, destination);
    if (size && *size == 0 && !input_.empty()) {
      partial_input_.assign(input_.data(), input_.data() + input_.size());
      input_ = {};
    }
    return size;
  }
  ERR_clear_error();
  size_t size = 0;
  if (const int result = SSL_read_ex(ssl_.get(), destination.data(), destination.size(), &size); result != 1) {
    FLOE_RETURN_IF_ERROR(check_ssl_result(result));
  }
  return size;
}

void TlsConnection::write(std::span<const std::byte> bytes) {
  if (writer_) {
    output_size_ += writer_->write(bytes, reserve_output(tls::get_wire_size(bytes.size())));
  } else if (size_t size = 0; SSL_write_ex(ssl_.get(), bytes.data(), bytes.size(), &size) != 1) {
    error_ = make_error(ErrorCode::kInvalidArgument, "TLS failed: {}", take_openssl_error());
  }
}

Result<bool> TlsConnection::flush() {
  if (error_) {
    return *error_;
  }
  if (!output_.bytes) {
    return true;
  }
  if (writer_) {
    output_size_ += writer_->end_record(output_.bytes.get() + output_size_);
  }
  const ssize_t size = ::send(socket_.native_handle(), output_.bytes.get() + output_position_,
                              output_size_ - output_position_, MSG_NOSIGNAL);
  if (size < 0 && errno != EAGAIN) {
    return make_transport_error();
  }
  output_position_ += std::max<ssize_t>(size, 0);
  if (output_position_ < output_size_) {
    return false;
  }
  output_position_ = output_size_ = 0;
  OutputBuffer buffer = std::exchange(output_, {});
  if (std::vector<OutputBuffer>& spares = get_spare_outputs(); spares.size() < kMaxSpareOutputCount) {
    spares.push_back(std::move(buffer));
  }
  return true;
}

}  // namespace floe

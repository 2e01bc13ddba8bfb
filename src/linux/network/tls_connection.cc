#include "linux/network/tls_connection.h"

#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>

namespace floe {
namespace {

constexpr size_t kRecordSize = SSL3_RT_MAX_PLAIN_LENGTH;
constexpr size_t kRecordOverhead = 22;  // A 5-byte header, the content type and a 16-byte tag.
/// RFC 8446, section 5.5, limits AES-GCM to about 2^24.5 full records a key, and OpenSSL does not enforce it.
constexpr uint64_t kKeyUpdateInterval = uint64_t{1} << 30;

struct ThreadBuffers {
  std::unique_ptr<std::byte[]> input = std::make_unique_for_overwrite<std::byte[]>(TlsConnection::kMaxReceiveSize);
  std::string partial_record;
  std::string spare_output;  ///< Lent to the connection that is writing.
};
thread_local ThreadBuffers thread_buffers;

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

size_t TlsConnection::get_wire_size(size_t plaintext_size) {
  return plaintext_size + (plaintext_size + kRecordSize - 1) / kRecordSize * kRecordOverhead;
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
      static_cast<TlsConnection*>(BIO_get_data(bio))->collect_ciphertext(std::string_view(data, size));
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
  size_t size = 0;
  if (is_batching_) {
    size = std::min(destination.size(), input_.size());
    std::copy_n(input_.data(), size, destination.data());
    input_ = input_.subspan(size);
  } else if (const auto received = receive_into(destination)) {
    size = *received;
  } else {
    error_ = received.error();
  }
  return size > 0 ? static_cast<int>(size) : -1;
}

void TlsConnection::collect_ciphertext(std::string_view ciphertext) {
  if (output_.empty()) {
    output_.swap(thread_buffers.spare_output);
  }
  output_.append(ciphertext);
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

Result<NodeId> TlsConnection::get_peer() const { return get_certificate_node(SSL_get0_peer_certificate(ssl_.get())); }

void TlsConnection::start_batching(asio::io_context& context) {
  socket_ = TcpSocket(context, socket_.release());
  is_batching_ = true;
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
  const std::span buffer(thread_buffers.input.get(), std::min(max_size, kMaxReceiveSize));
  auto size = receive_into(buffer);
  input_ = buffer.first(size ? *size : 0);
  ERR_clear_error();
  return size;
}

Result<size_t> TlsConnection::read(std::span<std::byte> destination) {
  if (is_batching_ && input_.empty() && SSL_pending(ssl_.get()) == 0) {
    return size_t{0};
  }
  // OpenSSL would free its buffer after every record, and the threads would contend for the heap's lock.
  if (input_.size() > 3 * kRecordSize) {
    SSL_clear_mode(ssl_.get(), SSL_MODE_RELEASE_BUFFERS);
  } else {
    SSL_set_mode(ssl_.get(), SSL_MODE_RELEASE_BUFFERS);
  }
  size_t size = 0;
  if (const int result = SSL_read_ex(ssl_.get(), destination.data(), destination.size(), &size); result != 1) {
    FLOE_RETURN_IF_ERROR(check_ssl_result(result));
  }
  return size;
}

void TlsConnection::encrypt(std::span<const std::byte> plaintext) {
  size_under_current_key_ += plaintext.size();
  if (size_under_current_key_ > kKeyUpdateInterval && SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) == 1) {
    size_under_current_key_ = 0;
  }
  size_t size = 0;
  if (SSL_write_ex(ssl_.get(), plaintext.data(), plaintext.size(), &size) != 1) {
    error_ = make_error(ErrorCode::kInvalidArgument, "TLS failed: {}", take_openssl_error());
  }
}

void TlsConnection::write(std::span<const std::byte> bytes) {
  std::string& record = thread_buffers.partial_record;
  while (!bytes.empty()) {
    size_t size = bytes.size() / kRecordSize * kRecordSize;
    if (record.empty() && size > 0) {
      encrypt(bytes.first(size));
    } else {
      size = std::min(bytes.size(), kRecordSize - record.size());
      record.append(reinterpret_cast<const char*>(bytes.data()), size);
    }
    if (record.size() == kRecordSize) {
      encrypt(std::as_bytes(std::span(record)));
      record.clear();
    }
    bytes = bytes.subspan(size);
  }
}

Result<bool> TlsConnection::flush() {
  if (std::string& record = thread_buffers.partial_record; !record.empty()) {
    encrypt(std::as_bytes(std::span(record)));
    record.clear();
  }
  if (error_) {
    return *error_;
  }
  if (output_.empty()) {
    return true;
  }
  const std::string_view unsent = std::string_view(output_).substr(output_position_);
  const ssize_t size = ::send(socket_.native_handle(), unsent.data(), unsent.size(), MSG_NOSIGNAL);
  if (size < 0 && errno != EAGAIN) {
    return make_transport_error();
  }
  output_position_ += std::max<ssize_t>(size, 0);
  if (output_position_ < output_.size()) {
    return false;
  }
  output_position_ = 0;
  output_.clear();
  output_.swap(thread_buffers.spare_output);
  output_.shrink_to_fit();
  return true;
}

}  // namespace floe
